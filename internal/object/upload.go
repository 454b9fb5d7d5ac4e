package object

//msgp:vartuple Upload UploadedPart

// Upload is a multipart upload in progress.
type Upload struct {
	Key           Key // Of the object.
	ID            UploadID
	CreatedAt     int64  // Unix milliseconds.
	Record        Record // The owner, checksum algorithm and metadata for the completion.
	MaxPartNumber uint16 // Set only in a local upload.
}

// UploadedPart is one part of an Upload.
type UploadedPart struct {
	Part       Part
	MD5        [16]byte
	ModifiedAt int64 // Unix milliseconds.
}
