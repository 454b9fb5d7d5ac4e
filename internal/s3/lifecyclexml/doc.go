// Package lifecyclexml converts between lifecycle rules and S3's LifecycleConfiguration document.
package lifecyclexml
