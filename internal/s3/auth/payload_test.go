package auth

import (
	"bytes"
	"crypto/sha256"
	"encoding/hex"
	"hash"
	"io"
	"net/http"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

type closableHash struct{ hash.Hash }

func (closableHash) Close() {}

// chunkedBody is an encoded body with the authenticated request that it belongs to.
type chunkedBody struct {
	request  *Request
	identity Identity
	encoded  []byte
}

// signChunks signs at a fixed time, so that every fuzzing process has the same signatures.
func signChunks(t testing.TB, content []byte, trailer http.Header) chunkedBody {
	signedAt := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	source := newHTTPRequest("key", nil)
	source.Body, source.Trailer = io.NopCloser(bytes.NewReader(content)), trailer
	source = signer.StreamingSignV4(source, testKeyID, testSecret, "", testRegion, int64(len(content)), signedAt, closableHash{sha256.New()})
	encoded, err := io.ReadAll(source.Body)
	if err != nil {
		t.Fatal(err)
	}
	body := chunkedBody{request: convertRequest(source), encoded: encoded}
	if body.identity, err = newTestVerifier(time.Until(signedAt), new(testSecret)).Authenticate(body.request); err != nil {
		t.Fatal(err)
	}
	return body
}

func (b *chunkedBody) decodeBody(encoded []byte) ([]byte, Fields, error) {
	var payload Payload
	if err := payload.Reset(b.request, &b.identity, iotest.HalfReader(bytes.NewReader(encoded)), int64(len(encoded))); err != nil {
		return nil, nil, err
	}
	content, err := io.ReadAll(&payload)
	return content, payload.GetTrailers(), err
}

var testTrailer = http.Header{"x-amz-checksum-crc32": {"AAAAAA=="}}

func TestSignedChunksDecode(t *testing.T) {
	for _, trailer := range []http.Header{nil, testTrailer} {
		for _, size := range []int{0, 1, 64 << 10, 200_000} {
			expected := bytes.Repeat([]byte{'\n'}, size)
			body := signChunks(t, expected, trailer)
			content, trailers, err := body.decodeBody(body.encoded)
			if err != nil || !bytes.Equal(content, expected) || len(trailers) != len(trailer) {
				t.Errorf("size %d, trailer %v: decoded %d bytes and trailers %v with error %v", size, trailer, len(content), trailers, err)
			}
		}
	}
}

// checkAlteredBody requires that encoded fails to decode, or decodes to exactly what was signed.
func checkAlteredBody(t *testing.T, body *chunkedBody, encoded []byte) {
	content, trailers, err := body.decodeBody(encoded)
	if err == nil && (string(content) != "content" || len(trailers) != 1 || trailers.Get("x-amz-checksum-crc32") != "AAAAAA==") {
		t.Fatalf("%q decoded to %q with trailers %v", encoded, content, trailers)
	}
}

func TestEveryTruncationAndBitFlipOfSignedChunksIsDetected(t *testing.T) {
	body := signChunks(t, []byte("content"), testTrailer)
	for index := range body.encoded {
		checkAlteredBody(t, &body, body.encoded[:index])
		for bit := range 8 {
			altered := bytes.Clone(body.encoded)
			altered[index] ^= 1 << bit
			checkAlteredBody(t, &body, altered)
		}
	}
}

func FuzzSignedChunks(f *testing.F) {
	body := signChunks(f, []byte("content"), testTrailer)
	f.Add(body.encoded)
	f.Fuzz(func(t *testing.T, encoded []byte) { checkAlteredBody(t, &body, encoded) })
}

func newUnsignedBody(payloadHash string) *chunkedBody {
	return &chunkedBody{request: &Request{Headers: Fields{{Name: payloadHashHeader, Value: payloadHash}}}}
}

func TestUnsignedChunks(t *testing.T) {
	body := newUnsignedBody(unsignedChunksWithTrailer)
	content, trailers, err := body.decodeBody([]byte("3\r\nabc\r\nA\r\n0123456789\r\n0\r\nX-Amz-Checksum-Crc32: x\r\n\r\n"))
	if err != nil || string(content) != "abc0123456789" || trailers.Get("x-amz-checksum-crc32") != "x" {
		t.Errorf("decoded %q and trailers %v with error %v", content, trailers, err)
	}
	for _, encoded := range []string{
		"", "3\r\nab", "3\r\nabc\r\n", "3\r\nabcd\r\n0\r\n\r\n", "-3\r\nabc\r\n0\r\n\r\n", "0\r\nnot a header\r\n",
		strings.Repeat("0", maxChunkLineLength+1), "0\r\n" + strings.Repeat("a:b\r\n", maxTrailerLines),
	} {
		if _, _, err := body.decodeBody([]byte(encoded)); err == nil {
			t.Errorf("%.40q decoded without an error", encoded)
		}
	}
}

func FuzzUnsignedChunks(f *testing.F) {
	f.Add([]byte("3\r\nabc\r\n0\r\nx-amz-checksum-crc32:AAAAAA==\r\n\r\n"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if content, _, err := newUnsignedBody(unsignedChunksWithTrailer).decodeBody(encoded); err == nil && len(content) >= len(encoded) {
			t.Fatalf("%q decoded to %q, which is no shorter", encoded, content)
		}
	})
}

func TestPayloadDigestIsVerified(t *testing.T) {
	digest := sha256.Sum256([]byte("content"))
	for _, test := range []struct {
		payloadHash, content string
		expected             s3error.Code
	}{
		{hex.EncodeToString(digest[:]), "content", ""},
		{hex.EncodeToString(digest[:]), "altered", s3error.ContentSHA256Mismatch},
		{hex.EncodeToString(digest[:]) + "00", "content", s3error.InvalidArgument},
		{signedChunks, "content", s3error.InvalidRequest},
	} {
		if _, _, err := newUnsignedBody(test.payloadHash).decodeBody([]byte(test.content)); s3error.GetCode(err) != test.expected {
			t.Errorf("%s with body %q: error %v, expected code %q", test.payloadHash, test.content, err, test.expected)
		}
	}
}
