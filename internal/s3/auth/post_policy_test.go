package auth

import (
	"encoding/base64"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const testPolicy = `{"expiration": "2100-01-01T00:00:00.000Z", "conditions": [
	{"bucket": "photos"}, ["starts-with", "$key", "user/"], ["starts-with", "$Content-Type", "image/"],
	["eq", "$x-amz-algorithm", "AWS4-HMAC-SHA256"], ["starts-with", "$x-amz-credential", ""], ["starts-with", "$x-amz-date", ""],
	["content-length-range", 1, 10000000]]}`

func signForm(policy string) Fields {
	encoded, now := base64.StdEncoding.EncodeToString([]byte(policy)), time.Now().UTC()
	return Fields{
		{Name: "key", Value: "user/a.png"},
		{Name: "content-type", Value: "image/png"},
		{Name: "policy", Value: encoded},
		{Name: "x-amz-algorithm", Value: algorithmV4},
		{Name: "x-amz-date", Value: now.Format(timestampLayout)},
		{Name: "x-amz-credential", Value: signer.GetCredential(testKeyID, testRegion, now, signer.ServiceTypeS3)},
		{Name: "x-amz-signature", Value: signer.PostPresignSignatureV4(encoded, now, testSecret, testRegion)},
	}
}

func TestFormIsCheckedAgainstItsPolicy(t *testing.T) {
	verifier := newTestVerifier(0, new(testSecret))
	permit, err := verifier.AuthenticateForm(signForm(testPolicy), "photos")
	if expected := (FormPermit{User: testUser, MinSize: 1, MaxSize: 10_000_000}); err != nil || permit != expected {
		t.Fatalf("permit %+v with error %v, expected %+v", permit, err, expected)
	}
	for _, test := range []struct {
		bucket, field, value string
		expected             s3error.Code
	}{
		{"photos", "x-ignore-note", "any", ""},
		{"other", "bucket", "photos", s3error.AccessDenied},
		{"photos", "key", "admin/a.png", s3error.AccessDenied},
		{"photos", "content-type", "image/png,text/html", s3error.AccessDenied},
		{"photos", "acl", "public-read", s3error.AccessDenied},
		{"photos", "policy", "e30=", s3error.SignatureDoesNotMatch},
		{"photos", "x-amz-algorithm", "none", s3error.InvalidArgument},
	} {
		form := slices.DeleteFunc(signForm(testPolicy), func(field object.Pair) bool { return field.Name == test.field })
		if _, err := verifier.AuthenticateForm(form.Add(test.field, test.value), test.bucket); s3error.GetCode(err) != test.expected {
			t.Errorf("%s=%s in bucket %s: error %v, expected code %q", test.field, test.value, test.bucket, err, test.expected)
		}
	}
	expired := newTestVerifier(100*365*24*time.Hour, new(testSecret))
	if _, err := expired.AuthenticateForm(signForm(testPolicy), "photos"); s3error.GetCode(err) != s3error.AccessDenied {
		t.Errorf("expired policy: error %v, expected AccessDenied", err)
	}
}

func TestMalformedPolicyIsRefused(t *testing.T) {
	verifier := newTestVerifier(0, new(testSecret))
	for _, edit := range [][2]string{
		{`"expiration"`, `"EXPIRATION"`}, {`"conditions"`, `"CONDITIONS"`}, {`{"expiration"`, `{"other": 1, "expiration"`},
		{"T00:00:00.000Z", ""}, {"]]}", "]]} {}"}, {`{"bucket"`, `{}, {"bucket"`}, {`"photos"`, `["photos"]`}, {`"user/"`, "null"},
		{"1, 10000000", "-1, 10"}, {"1, 10000000", "10, 1"}, {"1, 10000000", "1"},
	} {
		form := signForm(strings.Replace(testPolicy, edit[0], edit[1], 1))
		if _, err := verifier.AuthenticateForm(form, "photos"); s3error.GetCode(err) != s3error.InvalidPolicyDocument {
			t.Errorf("policy with %s in place of %s: error %v, expected InvalidPolicyDocument", edit[1], edit[0], err)
		}
	}
	for _, missing := range []string{"policy", "x-amz-signature"} {
		form := slices.DeleteFunc(signForm(testPolicy), func(field object.Pair) bool { return field.Name == missing })
		if _, err := verifier.AuthenticateForm(form, "photos"); s3error.GetCode(err) != s3error.InvalidArgument {
			t.Errorf("form without %s: error %v, expected InvalidArgument", missing, err)
		}
	}
}

func FuzzPostPolicy(f *testing.F) {
	f.Add(testPolicy)
	verifier := newTestVerifier(0, new(testSecret))
	f.Fuzz(func(t *testing.T, policy string) {
		if permit, err := verifier.AuthenticateForm(signForm(policy), "photos"); err != nil && (permit.User != "" || s3error.GetCode(err) == "") {
			t.Fatalf("permit %+v with error %v", permit, err)
		}
	})
}
