package auth

import (
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/s3/s3error"
)

func TestHeaderCannotOverridePresignedDigest(t *testing.T) {
	digest := strings.Repeat("a", 64)
	for _, test := range []struct {
		name, parameter, header string
		expected                s3error.Code
	}{
		{payloadHashHeader, digest, unsignedPayload, s3error.AccessDenied},
		{payloadHashHeader, digest, digest, ""},
		{payloadHashHeader, unsignedPayload, digest, ""},
		{"content-md5", "signed", "other", s3error.AccessDenied},
		{"content-md5", "signed", "signed", ""},
	} {
		request := convertRequest(signers["v4 query"](*newHTTPRequest("key", url.Values{test.name: {test.parameter}})))
		request.Headers = request.Headers.Add(test.name, test.header)
		if _, err := newTestVerifier(0, new(testSecret)).Authenticate(request); s3error.GetCode(err) != test.expected {
			t.Errorf("%+v: error %v", test, err)
		}
	}
}

func TestFieldsOfVersion2CannotBeJoined(t *testing.T) {
	const query = "response-content-disposition=a%26b&versionId=V"
	for replacement, expected := range map[string]s3error.Code{
		query + "&x-amz-meta-a=1&x-amz-tagging=2":                                           "",
		"response-content-disposition=a%26b%26versionId%3DV&x-amz-meta-a=1&x-amz-tagging=2": s3error.SignatureDoesNotMatch,
		"response-content-disposition%3Da%26b%26versionId=V&x-amz-meta-a=1&x-amz-tagging=2": s3error.SignatureDoesNotMatch,
		query + "&x-amz-meta-a=1%0Ax-amz-tagging:2":                                         s3error.SignatureDoesNotMatch,
		query + "&x-amz-meta-a:1%0Ax-amz-tagging=2":                                         s3error.SignatureDoesNotMatch,
	} {
		source := newHTTPRequest("key", nil)
		source.URL.RawQuery, source.Header = query, http.Header{"X-Amz-Meta-A": {"1"}, "X-Amz-Tagging": {"2"}}
		signed := signers["v2 query"](*source)
		authentication := signed.URL.Query()
		authentication.Del("response-content-disposition")
		authentication.Del("versionId")
		signed.URL.RawQuery, signed.Header = replacement+"&"+authentication.Encode(), nil
		if _, err := newTestVerifier(0, new(testSecret)).Authenticate(convertRequest(signed)); s3error.GetCode(err) != expected {
			t.Errorf("query %s: error %v, expected code %q", replacement, err, expected)
		}
	}
}

// botocore signs the trimmed value, and puts the original in the query. HTTP trims the header.
func TestPresignedMetadataMayHaveSurroundingWhitespace(t *testing.T) {
	source := newHTTPRequest("key", nil)
	source.Header = http.Header{"X-Amz-Meta-Title": {"sunset"}}
	signed := signers["v2 query"](*source)
	signed.URL.RawQuery += "&x-amz-meta-title=%20sunset%20%09"
	if _, err := newTestVerifier(0, new(testSecret)).Authenticate(convertRequest(signed)); err != nil {
		t.Error(err)
	}
}

func TestLongScopeIsNotCached(t *testing.T) {
	verifier := newTestVerifier(0, new(testSecret))
	request := convertRequest(signer.PreSignV4(*newHTTPRequest("key", nil), testKeyID, testSecret, "", strings.Repeat("r", 10_000), 60))
	if _, err := verifier.Authenticate(request); s3error.GetCode(err) != s3error.AuthorizationQueryParametersError || len(verifier.signingKeys.keys) != 0 {
		t.Errorf("error %v, and %d cached keys", err, len(verifier.signingKeys.keys))
	}
}
