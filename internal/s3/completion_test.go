package s3

import (
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

func TestCompletionMayEchoEveryListedPart(t *testing.T) {
	const part = `<Part><PartNumber>10000</PartNumber><LastModified>2027-01-01T00:00:00.000Z</LastModified><ETag>"d41d8cd98f00b204e9800998ecf8427e"</ETag>` +
		`<Size>5242880</Size><ChecksumSHA256>47DEQpj8HBSa+/TImW+5JCeuQeRkm5NMpJWZG3hSuFU=</ChecksumSHA256></Part>`
	document := "<CompleteMultipartUpload>" + strings.Repeat(part, gateway.MaxPartCount) + "</CompleteMultipartUpload>"
	if _, err := s3xml.Parse(document, "CompleteMultipartUpload", completionSchema); err != nil || len(document) > maxLargeDocumentSize {
		t.Errorf("a completion of %d bytes has error %v, expected none and at most %d bytes", len(document), err, maxLargeDocumentSize)
	}
}
