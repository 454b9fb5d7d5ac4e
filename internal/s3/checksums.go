package s3

import (
	"bytes"
	"cmp"
	"encoding/base64"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/checksum"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// The values of x-amz-checksum-type.
const (
	checksumTypeComposite  = "COMPOSITE"
	checksumTypeFullObject = "FULL_OBJECT"
)

// checksumClaim is what a client says about the checksum of a body.
type checksumClaim struct {
	algorithm *checksum.Algorithm // Nil if there is no checksum.
	digest    []byte              // Nil if the server only computes it, or a trailer will give it.
	isTrailer bool
}

// parseChecksumClaim reads the x-amz-checksum-* headers and the declaration of a trailer.
func parseChecksumClaim(headers auth.Fields) (checksumClaim, error) {
	var claim checksumClaim
	for _, header := range headers {
		var err error
		switch name, isChecksum := strings.CutPrefix(header.Name, checksum.HeaderPrefix); {
		case header.Name == "x-amz-trailer":
			claim.isTrailer = true
			err = claim.setAlgorithm(strings.TrimPrefix(strings.ToLower(header.Value), checksum.HeaderPrefix))
		case header.Name == "x-amz-sdk-checksum-algorithm", isChecksum && name == "algorithm":
			err = claim.setAlgorithm(header.Value)
		case isChecksum && name != "type" && name != "mode":
			if err = claim.setAlgorithm(name); err == nil {
				claim.digest, err = decodeDigest(claim.algorithm, header.Value)
			}
		}
		if err != nil {
			return claim, err
		}
	}
	return claim, nil
}

// setAlgorithm fails if the claim already has another algorithm.
func (c *checksumClaim) setAlgorithm(name string) error {
	algorithm := checksum.FindAlgorithm(name)
	if algorithm == nil {
		return s3error.New(s3error.InvalidRequest, "%q is not a checksum algorithm.", name)
	}
	if c.algorithm != nil && c.algorithm != algorithm {
		return s3error.New(s3error.InvalidRequest, "Expected one checksum algorithm, but found %s and %s.", c.algorithm.Name, algorithm.Name)
	}
	c.algorithm = algorithm
	return nil
}

func (c *checksumClaim) addTrailers(trailers auth.Fields) (err error) {
	if !c.isTrailer && len(trailers) == 0 {
		return nil
	}
	if !c.isTrailer || c.digest != nil || len(trailers) != 1 || trailers[0].Name != c.algorithm.Header {
		return s3error.New(s3error.MalformedTrailer, "The trailer must hold exactly the checksum that x-amz-trailer declares.")
	}
	c.digest, err = decodeDigest(c.algorithm, trailers[0].Value)
	return err
}

func (c *checksumClaim) verifyDigest(actual []byte) error {
	if len(c.digest) > 0 && !bytes.Equal(c.digest, actual) {
		return newDigestError(c.algorithm.Header, c.digest, actual)
	}
	return nil
}

// decodeDigest decodes base64 text, ignoring the part count of a composite checksum.
func decodeDigest(algorithm *checksum.Algorithm, text string) ([]byte, error) {
	encoded, _, _ := strings.Cut(text, "-")
	digest, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil || len(digest) != algorithm.Size {
		return nil, s3error.New(s3error.InvalidRequest, "%s %q is not the base64 form of %d bytes.", algorithm.Header, text, algorithm.Size)
	}
	return digest, nil
}

func newDigestError(header string, expected, actual []byte) error {
	return s3error.New(s3error.BadDigest, "%s is %s, but the digest of the data is %s.", header, encodeDigest(expected), encodeDigest(actual))
}

func encodeDigest(digest []byte) string { return base64.StdEncoding.EncodeToString(digest) }

// formatChecksum returns the text of the checksum of a body with partCount parts.
func formatChecksum(value object.Checksum, partCount int) string {
	if value.Composite {
		return encodeDigest(value.Digest) + "-" + strconv.Itoa(partCount)
	}
	return encodeDigest(value.Digest)
}

func getChecksumType(value object.Checksum) string {
	if value.Composite {
		return checksumTypeComposite
	}
	return checksumTypeFullObject
}

// parseChecksumType reports whether a multipart upload has a composite checksum.
func parseChecksumType(algorithm *checksum.Algorithm, text string) (isComposite bool, err error) {
	defaultType := checksumTypeComposite
	if algorithm.Name == "CRC64NVME" {
		defaultType = checksumTypeFullObject
	}
	text = cmp.Or(strings.ToUpper(text), defaultType)
	if text != defaultType && (text != checksumTypeFullObject || !algorithm.IsCRC()) {
		return false, s3error.New(s3error.InvalidRequest, "The checksum type %q cannot be used with %s.", text, algorithm.Name)
	}
	return text == checksumTypeComposite, nil
}

// addDigestHeader adds the x-amz-checksum-* header of algorithm, if there is one.
func (r *request) addDigestHeader(algorithm, text string) {
	if algorithm != "" {
		r.addHeader(checksum.FindAlgorithm(algorithm).Header, text)
	}
}

func (r *request) addChecksumHeaders(value object.Checksum, partCount int) {
	if value.Algorithm != "" {
		r.addDigestHeader(value.Algorithm, formatChecksum(value, partCount))
		r.addHeader("x-amz-checksum-type", getChecksumType(value))
	}
}

func (r *request) addDigestElement(algorithm string, digest []byte) {
	if algorithm != "" {
		r.xml.AddString("Checksum"+algorithm, encodeDigest(digest))
	}
}

func (r *request) addChecksumElements(value object.Checksum, partCount int) {
	if value.Algorithm != "" {
		r.xml.AddString("Checksum"+value.Algorithm, formatChecksum(value, partCount))
		r.xml.AddString("ChecksumType", getChecksumType(value))
	}
}
