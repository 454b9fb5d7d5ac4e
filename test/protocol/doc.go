// Package protocol tests the S3 protocol on running processes.
package protocol
