package object

import (
	"github.com/epochstore/epochstore/internal/base/codec"
)

//msgp:tuple ContentWithoutSource

// ContentWithoutSource is Content in cluster version 2.
type ContentWithoutSource struct {
	Version   Version
	Deleted   bool
	Size      int64
	MD5       [16]byte
	Checksum  Checksum
	Owner     UserID
	Parts     []Part
	InlineCRC uint32
	Upload    *UploadID
	Flags     ContentFlags
}

// AppendEarliestEncoding appends the encoding of c in the earliest format that holds it, so that every release computes the same digest.
func (c *Content) AppendEarliestEncoding(buffer []byte) []byte {
	if c.Source != nil {
		return codec.Append(buffer, c)
	}
	return codec.Append(buffer, &ContentWithoutSource{
		c.Version, c.Deleted, c.Size, c.MD5, c.Checksum, c.Owner, c.Parts, c.InlineCRC, c.Upload, c.Flags,
	})
}
