package auth

import (
	"net/http"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"
	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// The tests sign with minio-go, which shares no code with the verifier.
const (
	testKeyID  = "KEYID"
	testSecret = "secret"
	testRegion = "eu-test-1"

	testUser object.UserID = "user"
)

func newTestVerifier(clockOffset time.Duration, secret *string) *Verifier {
	return NewVerifier(func(id string) (Credential, error) {
		if id != testKeyID {
			return Credential{}, s3error.New(s3error.InvalidAccessKeyID, "unknown key")
		}
		return Credential{User: testUser, Secret: *secret}, nil
	}, func() time.Time { return time.Now().Add(clockOffset) })
}

func newHTTPRequest(key string, query url.Values) *http.Request {
	path := "/bucket/" + key
	return &http.Request{
		Method: http.MethodPut,
		Host:   "store.test",
		URL:    &url.URL{Scheme: "http", Host: "store.test", Path: path, RawPath: s3utils.EncodePath(path), RawQuery: s3utils.QueryEncode(query)},
		Header: http.Header{"X-Amz-Meta-Title": {"two  spaces"}},
	}
}

func convertRequest(source *http.Request) *Request {
	request := &Request{Method: source.Method, Headers: Fields{{Name: "host", Value: source.Host}}}
	if err := request.SetTarget(source.URL.RequestURI()); err != nil {
		panic(err)
	}
	for name, values := range source.Header {
		request.Headers = request.Headers.Add(strings.ToLower(name), strings.Join(values, ","))
	}
	return request
}

var signers = map[string]func(http.Request) *http.Request{
	"v4 header": func(r http.Request) *http.Request {
		r.Header.Set(payloadHashHeader, unsignedPayload)
		return signer.SignV4(r, testKeyID, testSecret, "", testRegion)
	},
	"v4 query": func(r http.Request) *http.Request {
		return signer.PreSignV4(r, testKeyID, testSecret, "", testRegion, 60)
	},
	"v2 header": func(r http.Request) *http.Request { return signer.SignV2(r, testKeyID, testSecret, false) },
	"v2 query":  func(r http.Request) *http.Request { return signer.PreSignV2(r, testKeyID, testSecret, 60, false) },
}

func TestSignaturesOfAnyKeyVerify(t *testing.T) {
	verifier := newTestVerifier(0, new(testSecret))
	for name, sign := range signers {
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			query := url.Values{"prefix": {rapid.String().Draw(t, "prefix")}, "acl": {""}}
			request := convertRequest(sign(*newHTTPRequest(rapid.String().Draw(t, "key"), query)))
			if identity, err := verifier.Authenticate(request); err != nil || identity.User != testUser {
				t.Fatalf("Authenticate returned user %q and error %v", identity.User, err)
			}
		}))
	}
}

func TestAlteredRequestsAreRefused(t *testing.T) {
	alterations := map[string]func(*Request){
		"method":            func(r *Request) { r.Method = http.MethodDelete },
		"path":              func(r *Request) { r.Path, r.RawPath = "/bucket/other", "/bucket/other" },
		"added subresource": func(r *Request) { r.Query = r.Query.Add("acl", "") },
		"added ACL header":  func(r *Request) { r.Headers = r.Headers.Add("x-amz-acl", "public-read") },
		"added ACL query":   func(r *Request) { r.Query = r.Query.Add("X-Amz-Acl", "public-read") },
		"changed header":    func(r *Request) { r.Headers = r.Headers.Add("x-amz-meta-title", "more") },
	}
	verifier := newTestVerifier(0, new(testSecret))
	for signerName, sign := range signers {
		for alterationName, alter := range alterations {
			request := convertRequest(sign(*newHTTPRequest("key", nil)))
			alter(request)
			if _, err := verifier.Authenticate(request); s3error.GetCode(err).GetStatus() != http.StatusForbidden {
				t.Errorf("%s with %s: error %v, expected status 403", signerName, alterationName, err)
			}
		}
	}
}

func TestTimeLimits(t *testing.T) {
	for _, test := range []struct {
		signer   string
		offset   time.Duration
		expected s3error.Code
	}{
		{"v4 header", 10 * time.Minute, ""},
		{"v4 header", 20 * time.Minute, s3error.RequestTimeTooSkewed},
		{"v4 header", -20 * time.Minute, s3error.RequestTimeTooSkewed},
		{"v2 header", 20 * time.Minute, s3error.RequestTimeTooSkewed},
		{"v4 query", -10 * time.Minute, ""},
		{"v4 query", -20 * time.Minute, s3error.AccessDenied},
		{"v4 query", 2 * time.Minute, s3error.AccessDenied},
		{"v2 query", 2 * time.Minute, s3error.AccessDenied},
	} {
		request := convertRequest(signers[test.signer](*newHTTPRequest("key", nil)))
		if _, err := newTestVerifier(test.offset, new(testSecret)).Authenticate(request); s3error.GetCode(err) != test.expected {
			t.Errorf("%s at offset %s: error %v, expected code %q", test.signer, test.offset, err, test.expected)
		}
	}
}

func TestCachedKeyDoesNotOutliveItsSecret(t *testing.T) {
	secret := testSecret
	verifier := newTestVerifier(0, &secret)
	request := convertRequest(signers["v4 header"](*newHTTPRequest("key", nil)))
	if _, err := verifier.Authenticate(request); err != nil {
		t.Fatal(err)
	}
	secret = "replaced"
	if _, err := verifier.Authenticate(request); s3error.GetCode(err) != s3error.SignatureDoesNotMatch {
		t.Fatalf("error %v after the secret was replaced, expected SignatureDoesNotMatch", err)
	}
}

// FuzzAuthenticate starts from well-formed requests signed with another secret.
func FuzzAuthenticate(f *testing.F) {
	for _, sign := range signers {
		request := sign(*newHTTPRequest("a b", url.Values{"acl": {""}}))
		f.Add(request.URL.RequestURI(), request.Header.Get("Authorization"), request.Header.Get("X-Amz-Date"), request.Header.Get("Date"))
	}
	verifier := newTestVerifier(0, new("another secret"))
	f.Fuzz(func(t *testing.T, target, authorization, timestamp, date string) {
		request := Request{Method: http.MethodPut, Headers: slices.DeleteFunc(Fields{
			{Name: "host", Value: "store.test"}, {Name: payloadHashHeader, Value: unsignedPayload},
			{Name: "authorization", Value: authorization}, {Name: "x-amz-date", Value: timestamp}, {Name: "date", Value: date},
		}, func(header object.Pair) bool { return header.Value == "" })}
		if request.SetTarget(target) != nil {
			return
		}
		identity, err := verifier.Authenticate(&request)
		if identity.User != "" || (err != nil && s3error.GetCode(err) == "") {
			t.Fatalf("Authenticate returned user %q and error %v", identity.User, err)
		}
	})
}

func BenchmarkAuthenticate(b *testing.B) {
	verifier := newTestVerifier(0, new(testSecret))
	source := newHTTPRequest("photos/2024/0001.jpg", nil)
	source.Header = http.Header{}
	request := convertRequest(signers["v4 header"](*source))
	b.ReportAllocs()
	for b.Loop() {
		if _, err := verifier.Authenticate(request); err != nil {
			b.Fatal(err)
		}
	}
}
