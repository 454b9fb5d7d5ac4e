package rowkey

import "github.com/epochstore/epochstore/internal/object"

// Body is the key of a row that has a body.
type Body []byte

// GetBlob returns the blob of a chunk's row. It reports false for any other row.
func (k Body) GetBlob() (object.BlobID, bool) {
	if k[0] != PrefixChunk {
		return object.BlobID{}, false
	}
	return object.BlobID(k[1:]), true
}

// GetManifestPack returns the pack whose trimmed manifest the row holds. It reports false for any other row.
func (k Body) GetManifestPack() (uint64, bool) {
	if k[0] != PrefixManifest {
		return 0, false
	}
	return DecodePosition(k), true
}

// HasObjectName reports whether k contains the name of an object.
func (k Body) HasObjectName() bool { return k[0] == PrefixRecord || k[0] == PrefixRetained }
