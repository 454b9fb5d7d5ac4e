package s3

import (
	"slices"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/customerkey"
)

// openParts returns the parts of upload as users see them, and the upload's key. As in Amazon S3, the request
// needs the customer's key only if the upload has a checksum algorithm. Without the key, the parts have no checksum.
func (r *request) openParts(upload *gateway.Upload, stored []gateway.UploadedPart) (parts []gateway.UploadedPart, key *customerkey.ContentKey, err error) {
	envelope := upload.Metadata.Envelope
	if r.encryption.key != nil || upload.Checksum.Algorithm != "" {
		key, err = openEnvelope(r.encryption.key, envelope)
	}
	if err != nil || envelope == nil {
		return stored, nil, err
	}
	parts = slices.Clone(stored)
	for index := range parts {
		part := &parts[index]
		if part.Size = envelope.GetPlaintextSize(part.Size); key == nil {
			part.Checksum = nil
		} else if part.Checksum, err = key.OpenDigest(part.Checksum); err != nil {
			return nil, nil, err
		}
	}
	return parts, key, nil
}
