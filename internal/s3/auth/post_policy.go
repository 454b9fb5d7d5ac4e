package auth

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// FormPermit is what the policy of a browser upload allows.
type FormPermit struct {
	User             object.UserID // Empty for an anonymous upload.
	AccessKeyID      string
	Session          *Session
	MinSize, MaxSize int64
}

// AuthenticateForm verifies the signature of a POST upload to bucket and checks
// form, whose names must be in lower case, against the signed policy.
func (v *Verifier) AuthenticateForm(form Fields, bucket string) (FormPermit, error) {
	permit := FormPermit{MaxSize: math.MaxInt64}
	encodedPolicy, hasPolicy := form.Lookup("policy")
	var identity Identity
	var err error
	switch hasSignature := form.Has("x-amz-signature") || form.Has("signature"); {
	case hasPolicy != hasSignature:
		err = s3error.New(s3error.InvalidArgument, "A signed form needs both a policy and a signature.")
	case form.Get("x-amz-algorithm") == algorithmV4:
		identity, err = v.verifyMessageV4(&signatureV4{
			credential:    form.Get("x-amz-credential"),
			signature:     form.Get("x-amz-signature"),
			timestamp:     form.Get("x-amz-date"),
			service:       serviceS3,
			token:         form.Get(securityTokenHeader),
			malformedCode: s3error.InvalidArgument,
		}, func(*signingKey) []byte { return []byte(encodedPolicy) })
	case form.Has("awsaccesskeyid"):
		identity, err = v.verifyMessageV2(form.Get("awsaccesskeyid"), form.Get(securityTokenHeader), encodedPolicy, form.Get("signature"))
	case hasPolicy:
		err = s3error.New(s3error.InvalidArgument, "A signed form needs x-amz-algorithm %s or AWSAccessKeyId.", algorithmV4)
	default:
		return permit, nil
	}
	if err != nil {
		return permit, err
	}
	policy, err := parsePolicy(encodedPolicy)
	if err != nil {
		return permit, s3error.New(s3error.InvalidPolicyDocument, "Invalid policy: %v.", err)
	}
	if err := v.checkExpiry(policy.expiration); err != nil {
		return permit, err
	}
	if err := policy.checkForm(form, bucket); err != nil {
		return permit, err
	}
	return FormPermit{User: identity.User, AccessKeyID: identity.AccessKeyID, Session: identity.Session, MinSize: policy.minSize, MaxSize: policy.maxSize}, nil
}

type postPolicy struct {
	expiration       time.Time
	conditions       []fieldCondition
	minSize, maxSize int64
}

type fieldCondition struct {
	field, value string
	isPrefix     bool
}

func parsePolicy(encoded string) (*postPolicy, error) {
	text, err := base64.StdEncoding.DecodeString(encoded)
	if err != nil {
		return nil, err
	}
	var document map[string]any // A struct would match names in any case.
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	if err := decoder.Decode(&document); err != nil {
		return nil, err
	}
	conditions, _ := document["conditions"].([]any)
	expiration, hasExpiration := document["expiration"].(string)
	if len(document) != 2 || len(conditions) == 0 || !hasExpiration || !json.Valid(text) {
		return nil, errors.New("expected one JSON object with only an expiration and a list of conditions")
	}
	policy := &postPolicy{maxSize: math.MaxInt64}
	if policy.expiration, err = time.Parse(time.RFC3339, expiration); err != nil {
		return nil, fmt.Errorf("expiration %q is not an ISO 8601 time", expiration)
	}
	for _, condition := range conditions {
		if !policy.addCondition(condition) {
			return nil, fmt.Errorf("condition %v is not a valid exact match, eq, starts-with or content-length-range", condition)
		}
	}
	return policy, nil
}

// addCondition adds a decoded JSON condition and reports whether it is well formed.
func (p *postPolicy) addCondition(condition any) bool {
	if matches, ok := condition.(map[string]any); ok {
		for field, value := range matches {
			if !isScalar(value) {
				return false
			}
			p.conditions = append(p.conditions, fieldCondition{field: strings.ToLower(field), value: fmt.Sprint(value)})
		}
		return len(matches) > 0
	}
	elements, _ := condition.([]any)
	if len(elements) != 3 || !isScalar(elements[2]) {
		return false
	}
	first, second := fmt.Sprint(elements[1]), fmt.Sprint(elements[2])
	switch operator := strings.ToLower(fmt.Sprint(elements[0])); operator {
	case "eq", "starts-with":
		field, isField := strings.CutPrefix(strings.ToLower(first), "$")
		p.conditions = append(p.conditions, fieldCondition{field: field, value: second, isPrefix: operator == "starts-with"})
		return isField
	case "content-length-range":
		minSize, minError := strconv.ParseInt(first, 10, 64)
		maxSize, maxError := strconv.ParseInt(second, 10, 64)
		p.minSize, p.maxSize = max(p.minSize, minSize), min(p.maxSize, maxSize)
		return minError == nil && maxError == nil && 0 <= minSize && minSize <= maxSize
	}
	return false
}

func isScalar(value any) bool {
	switch value.(type) {
	case string, json.Number, bool:
		return true
	}
	return false
}

// checkForm requires that every condition holds, and that a condition covers
// the bucket and every field.
func (p *postPolicy) checkForm(form Fields, bucket string) error {
	covered := map[string]bool{"policy": true, "signature": true, "x-amz-signature": true, "awsaccesskeyid": true}
	for _, condition := range p.conditions {
		value := form.Get(condition.field)
		if condition.field == "bucket" {
			value = bucket
		}
		if !condition.matchValue(value) {
			if strings.Contains(condition.field, "server-side-encryption") { // Either value may be a customer's key.
				return s3error.New(s3error.AccessDenied, "Invalid according to Policy: %s fails its condition.", condition.field)
			}
			return s3error.New(s3error.AccessDenied, "Invalid according to Policy: %s is %q, which fails the condition on %q.",
				condition.field, value, condition.value)
		}
		covered[condition.field] = true
	}
	if !covered["bucket"] {
		return s3error.New(s3error.AccessDenied, "Invalid according to Policy: no condition names the bucket.")
	}
	for _, field := range form {
		if !covered[field.Name] && !strings.HasPrefix(field.Name, "x-ignore-") {
			return s3error.New(s3error.AccessDenied, "Invalid according to Policy: no condition covers the field %s.", field.Name)
		}
	}
	return nil
}

func (c fieldCondition) matchValue(value string) bool {
	if !c.isPrefix {
		return value == c.value
	}
	if c.field != "content-type" {
		return strings.HasPrefix(value, c.value)
	}
	// Browsers use the last type of a list, so "image/png,text/html" must not pass for an image.
	for contentType := range strings.SplitSeq(value, ",") {
		if !strings.HasPrefix(strings.TrimSpace(contentType), c.value) {
			return false
		}
	}
	return true
}
