package auth

import (
	"cmp"
	"crypto/sha256"
	"encoding/hex"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const (
	algorithmV4       = "AWS4-HMAC-SHA256"
	timestampLayout   = "20060102T150405Z"
	payloadHashHeader = "x-amz-content-sha256"
	// maxScopeLength bounds the entries of signingKeyCache. The longest scope of an Amazon region has about 40 bytes.
	maxScopeLength = 256
)

// signatureV4 holds the parameters of a Signature Version 4, from either the
// Authorization header or the query.
type signatureV4 struct {
	credential    string // accessKeyID/date/region/service/aws4_request
	signedHeaders string
	signature     string
	timestamp     string
	payloadHash   string
	service       string
	token         string // Of temporary credentials.
	malformedCode s3error.Code
}

func (v *Verifier) verifyHeaderV4(request *Request, parameters, service, payloadHash string) (Identity, error) {
	signature := signatureV4{
		timestamp:     request.Headers.Get("x-amz-date"),
		payloadHash:   payloadHash,
		service:       service,
		token:         request.Headers.Get(securityTokenHeader),
		malformedCode: s3error.AuthorizationHeaderMalformed,
	}
	for parameter := range strings.SplitSeq(parameters, ",") {
		switch name, value, _ := strings.Cut(strings.TrimSpace(parameter), "="); name {
		case "Credential":
			signature.credential = value
		case "SignedHeaders":
			signature.signedHeaders = value
		case "Signature":
			signature.signature = value
		}
	}
	if err := checkService(signature.credential, service); err != nil {
		return Identity{}, err
	}
	if signature.payloadHash == "" {
		return Identity{}, s3error.New(s3error.InvalidRequest, "The request lacks the required header %s.", payloadHashHeader)
	}
	if signature.timestamp == "" {
		if date, err := ParseDate(request.Headers.Get("date")); err == nil {
			signature.timestamp = date.Format(timestampLayout)
		}
	}
	requestTime, err := time.Parse(timestampLayout, signature.timestamp)
	if err != nil {
		return Identity{}, s3error.New(s3error.AccessDenied, "Authentication requires a valid Date or x-amz-date header.")
	}
	if err := v.checkClockSkew(requestTime); err != nil {
		return Identity{}, err
	}
	return v.verifyV4(request, &signature)
}

func (v *Verifier) verifyQueryV4(request *Request) (Identity, error) {
	signature := signatureV4{
		credential:    request.Query.Get("X-Amz-Credential"),
		signedHeaders: request.Query.Get("X-Amz-SignedHeaders"),
		signature:     request.Query.Get("X-Amz-Signature"),
		timestamp:     request.Query.Get("X-Amz-Date"),
		payloadHash:   cmp.Or(request.Query.Get("X-Amz-Content-Sha256"), unsignedPayload),
		service:       serviceS3,
		token:         cmp.Or(request.Query.Get("X-Amz-Security-Token"), request.Headers.Get(securityTokenHeader)),
		malformedCode: s3error.AuthorizationQueryParametersError,
	}
	if form := request.Headers.Get(payloadHashHeader); containsName(signature.signedHeaders, payloadHashHeader) {
		signature.payloadHash = form
	} else if strings.HasPrefix(form, "STREAMING-") && form != signature.payloadHash {
		// The framing would make the object shorter than a signed Content-Length.
		return Identity{}, s3error.New(s3error.AccessDenied, "Header %s is %q but not signed.", payloadHashHeader, form)
	}
	if algorithm := request.Query.Get("X-Amz-Algorithm"); algorithm != algorithmV4 {
		return Identity{}, s3error.New(signature.malformedCode, "X-Amz-Algorithm is %q; expected %s.", algorithm, algorithmV4)
	}
	requestTime, err := time.Parse(timestampLayout, signature.timestamp)
	if err != nil {
		return Identity{}, s3error.New(signature.malformedCode, "X-Amz-Date %q does not have the form %s.", signature.timestamp, timestampLayout)
	}
	seconds, err := strconv.ParseUint(request.Query.Get("X-Amz-Expires"), 10, 32)
	lifetime := time.Duration(seconds) * time.Second
	if err != nil || lifetime > maxPresignLifetime {
		return Identity{}, s3error.New(signature.malformedCode, "X-Amz-Expires must be from 0 to %.0f seconds.", maxPresignLifetime.Seconds())
	}
	if requestTime.Sub(v.now()) > maxClockSkew {
		return Identity{}, s3error.New(s3error.AccessDenied, "Request is not valid before %s.", signature.timestamp)
	}
	if err := v.checkExpiry(requestTime.Add(lifetime)); err != nil {
		return Identity{}, err
	}
	return v.verifyV4(request, &signature)
}

func (v *Verifier) verifyV4(request *Request, signature *signatureV4) (identity Identity, err error) {
	if signature.signedHeaders == "" || signature.signature == "" {
		return Identity{}, s3error.New(signature.malformedCode, "SignedHeaders and Signature are required.")
	}
	if err := checkHeadersAreSigned(request.Headers, signature.signedHeaders); err != nil {
		return Identity{}, err
	}
	buffer := v.buffers.Get().(*[]byte)
	defer v.buffers.Put(buffer)
	for _, form := range canonicalForms {
		*buffer = appendCanonicalRequest((*buffer)[:0], request, signature, form)
		digest := sha256.Sum256(*buffer)
		identity, err = v.verifyMessageV4(signature, func(key *signingKey) []byte {
			*buffer = hex.AppendEncode(key.appendPrefix((*buffer)[:0], algorithmV4, signature.timestamp), digest[:])
			return *buffer
		})
		if s3error.GetCode(err) != s3error.SignatureDoesNotMatch {
			break
		}
	}
	if err == nil {
		err = request.copyQueryToHeaders()
	}
	if err != nil {
		return Identity{}, err
	}
	identity.coverage.signedHeaders = signature.signedHeaders
	return identity, nil
}

// verifyMessageV4 resolves the credential and checks the signature of the
// message that buildMessage returns. Every region is accepted: a deployment
// has only one, and clients' defaults differ.
func (v *Verifier) verifyMessageV4(signature *signatureV4, buildMessage func(*signingKey) []byte) (Identity, error) {
	accessKeyID, scope, _ := strings.Cut(signature.credential, "/")
	date, _, _ := strings.Cut(signature.timestamp, "T")
	scopeDate, _, _ := strings.Cut(scope, "/")
	if len(scope) > maxScopeLength {
		return Identity{}, s3error.New(signature.malformedCode, "The credential scope has %d bytes; the limit is %d.", len(scope), maxScopeLength)
	}
	if scopeDate != date || strings.Count(scope, "/") != 3 || !hasService(scope, signature.service) {
		return Identity{}, s3error.New(signature.malformedCode, "Credential scope %q does not have the form %s/REGION/%s/aws4_request.", scope, date, signature.service)
	}
	credential, session, err := v.resolveCredential(accessKeyID, signature.token)
	if err != nil {
		return Identity{}, err
	}
	key, isCached := v.signingKeys.getKey(credential.Secret, scope)
	if !key.verifySignature(buildMessage(key), signature.signature) {
		return Identity{}, newSignatureError()
	}
	if !isCached {
		v.signingKeys.addKey(key)
	}
	return Identity{User: credential.User, AccessKeyID: credential.AccessKeyID, Session: session, key: key, timestamp: signature.timestamp, signature: signature.signature}, nil
}

func hasService(scope, service string) bool {
	scope, found := strings.CutSuffix(scope, "/aws4_request")
	return found && scope[strings.LastIndexByte(scope, '/')+1:] == service
}

// checkService refuses a request for another service of AWS, which an SDK sends here if one endpoint is configured for all.
func checkService(credential, expected string) error {
	if scope, found := strings.CutSuffix(credential, "/aws4_request"); found && strings.Count(scope, "/") == 3 && !hasService(credential, expected) {
		return s3error.New(s3error.NotImplemented, "The service %q is not implemented. This endpoint serves only s3, and AssumeRole of sts.", scope[strings.LastIndexByte(scope, '/')+1:])
	}
	return nil
}

// checkHeadersAreSigned stops the holder of a presigned URL from adding an
// x-amz-acl or x-amz-copy-source header to it.
func checkHeadersAreSigned(headers Fields, signedHeaders string) error {
	if !containsName(signedHeaders, "host") {
		return s3error.New(s3error.AccessDenied, "SignedHeaders must include host.")
	}
	for _, header := range headers {
		if strings.HasPrefix(header.Name, "x-amz-") && header.Name != payloadHashHeader && !containsName(signedHeaders, header.Name) {
			return s3error.New(s3error.AccessDenied, "Header %s is present in the request but not signed.", header.Name)
		}
	}
	return nil
}

func containsName(signedHeaders, name string) bool {
	for signed := range strings.SplitSeq(signedHeaders, ";") {
		if signed == name {
			return true
		}
	}
	return false
}

func appendCanonicalRequest(buffer []byte, request *Request, signature *signatureV4, form canonicalForm) []byte {
	buffer = appendLines(buffer, request.Method)
	buffer = append(AppendEscaped(buffer, request.Path, true), '\n')
	buffer = append(appendCanonicalQuery(buffer, request.Query, form.compareParameters), '\n')
	for name := range strings.SplitSeq(signature.signedHeaders, ";") {
		buffer = appendLines(append(append(buffer, name...), ':'), form.normalizeValue(request.Headers.Get(name)))
	}
	return append(appendLines(buffer, "", signature.signedHeaders), signature.payloadHash...)
}

func appendCanonicalQuery(buffer []byte, query Fields, compareParameters func(x, y object.Pair) int) []byte {
	escaped := make(Fields, 0, 12)
	for _, parameter := range query {
		if parameter.Name != "X-Amz-Signature" {
			escaped = append(escaped, object.Pair{Name: escape(parameter.Name), Value: escape(parameter.Value)})
		}
	}
	slices.SortStableFunc(escaped, compareParameters)
	for index, parameter := range escaped {
		if index > 0 {
			buffer = append(buffer, '&')
		}
		buffer = append(append(append(buffer, parameter.Name...), '='), parameter.Value...)
	}
	return buffer
}

func escape(text string) string {
	escaped := AppendEscaped(make([]byte, 0, 128), text, false)
	if len(escaped) == len(text) {
		return text
	}
	return string(escaped)
}

func comparePairs(x, y object.Pair) int {
	return cmp.Or(strings.Compare(x.Name, y.Name), strings.Compare(x.Value, y.Value))
}

func compareNames(x, y object.Pair) int { return strings.Compare(x.Name, y.Name) }
