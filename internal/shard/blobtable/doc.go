// Package blobtable is a shard's table of blobs: the chunks of large bodies, and how many records refer to each blob.
//
// A blob is unreferenced while it is staged, referenced while any record names it, and unreferenced again after that.
// The leader drops unreferenced blobs that have been idle for a while, which lets a read of replaced content finish.
package blobtable
