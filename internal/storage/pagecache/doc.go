// Package pagecache controls the kernel's cache of files.
package pagecache
