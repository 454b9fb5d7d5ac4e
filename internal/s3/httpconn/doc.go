// Package httpconn protects the S3 server from slow and idle clients. It bounds the number of their connections,
// the memory that waits for them, and how slowly they may read and send.
package httpconn
