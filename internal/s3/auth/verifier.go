package auth

import (
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const (
	maxClockSkew       = 15 * time.Minute
	maxPresignLifetime = 7 * 24 * time.Hour
)

// Credential is the secret half of an access key and the user that it identifies.
type Credential struct {
	User        object.UserID
	AccessKeyID string
	Secret      string
}

// FindCredential resolves an access key ID. It is called for every request, so
// a revocation takes effect at once. Its error is returned unchanged.
type FindCredential func(accessKeyID string) (Credential, error)

// Identity is the result of authentication. The zero Identity is anonymous.
type Identity struct {
	User        object.UserID
	AccessKeyID string   // Of a Session, its parent key.
	Session     *Session // Nil unless the request has temporary credentials.

	coverage signatureCoverage

	// The rest is set by Signature Version 4, and seeds the chunk signatures.
	key       *signingKey
	timestamp string
	signature string
}

// Verifier authenticates requests. It is safe for concurrent use.
type Verifier struct {
	findCredential FindCredential
	now            func() time.Time
	signingKeys    signingKeyCache
	sessions       sessionCache
	buffers        sync.Pool // Of *[]byte, for canonical requests.
}

// NewVerifier returns a Verifier that compares request times with now.
func NewVerifier(findCredential FindCredential, now func() time.Time) *Verifier {
	return &Verifier{
		findCredential: findCredential,
		now:            now,
		buffers:        sync.Pool{New: func() any { return new([]byte) }},
	}
}

// Authenticate verifies the signature of request, if it has one. It does not
// read the body: Payload does. Afterwards request.Headers also holds
// the x-amz-* query parameters, all of which the signature covers.
func (v *Verifier) Authenticate(request *Request) (Identity, error) {
	authorization, hasHeader := request.Headers.Lookup("authorization")
	isPresignedV4 := request.Query.Has("X-Amz-Algorithm") || request.Query.Has("X-Amz-Signature")
	isPresignedV2 := request.Query.Has("AWSAccessKeyId") || request.Query.Has("Signature")
	scheme, parameters, _ := strings.Cut(authorization, " ")
	switch {
	case hasHeader && (isPresignedV4 || isPresignedV2), isPresignedV4 && isPresignedV2:
		return Identity{}, s3error.New(s3error.InvalidArgument, "The request uses more than one authentication mechanism.")
	case scheme == algorithmV4:
		return v.verifyHeaderV4(request, parameters, serviceS3, request.Headers.Get(payloadHashHeader))
	case scheme == "AWS":
		return v.verifyHeaderV2(request, parameters)
	case hasHeader:
		return Identity{}, s3error.New(s3error.InvalidRequest, "The authorization scheme is not supported. Use %s.", algorithmV4)
	case isPresignedV4:
		return v.verifyQueryV4(request)
	case isPresignedV2:
		return v.verifyQueryV2(request)
	}
	return Identity{}, request.copyQueryToHeaders()
}

func (v *Verifier) checkClockSkew(requestTime time.Time) error {
	if now := v.now(); now.Sub(requestTime).Abs() > maxClockSkew {
		return s3error.New(s3error.RequestTimeTooSkewed, "The request time %s differs from the server time %s by more than %s.",
			requestTime.UTC().Format(time.RFC3339), now.UTC().Format(time.RFC3339), maxClockSkew).
			AddDetail("RequestTime", requestTime.UTC().Format(timestampLayout)).AddDetail("ServerTime", now.UTC().Format(time.RFC3339)).
			AddDetail("MaxAllowedSkewMilliseconds", maxClockSkew.Milliseconds())
	}
	return nil
}

func (v *Verifier) checkExpiry(expiry time.Time) error {
	if now := v.now(); now.After(expiry) {
		return s3error.New(s3error.AccessDenied, "Request has expired at %s.", expiry.UTC().Format(time.RFC3339)).
			AddDetail("Expires", expiry.UTC().Format(time.RFC3339)).AddDetail("ServerTime", now.UTC().Format(time.RFC3339))
	}
	return nil
}

func newSignatureError() error {
	return s3error.New(s3error.SignatureDoesNotMatch, "The signature does not match the request. Check the secret key and the signing method.")
}
