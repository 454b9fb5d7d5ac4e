package migrate

import (
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/object"
)

//msgp:tuple contentWithoutSource

// contentWithoutSource is object.Content in cluster version 2.
type contentWithoutSource struct {
	Version   object.Version
	Deleted   bool
	Size      int64
	MD5       [16]byte
	Checksum  object.Checksum
	Owner     object.UserID
	Parts     []object.Part
	InlineCRC uint32
	Upload    *object.UploadID
	Flags     object.ContentFlags
}

// AppendContent appends the encoding of content in the earliest format that holds it, so that every release computes the same digest.
func AppendContent(buffer []byte, content *object.Content) []byte {
	if content.Source != nil {
		return codec.Append(buffer, content)
	}
	return codec.Append(buffer, &contentWithoutSource{
		content.Version, content.Deleted, content.Size, content.MD5, content.Checksum, content.Owner, content.Parts, content.InlineCRC, content.Upload, content.Flags,
	})
}
