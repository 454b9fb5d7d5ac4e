// Package rowcodec reads and writes rows whose values are MessagePack.
package rowcodec
