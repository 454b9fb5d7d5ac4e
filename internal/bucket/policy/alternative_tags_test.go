package policy

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestPolicyMustAcceptEveryTagSet(t *testing.T) {
	parsed := requirePolicy(t, `{"Version": "2012-10-17", "Statement": [
		{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*", "Condition": {"StringEquals": {"s3:ExistingObjectTag/t": ["shared", "public"]}}},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*", "Condition": {"StringEquals": {"s3:ExistingObjectTag/t": "secret"}}}]}`)
	for values, expected := range map[[3]string]Decision{
		{"shared", "public", "shared"}: Allow,
		{"shared", "other", "public"}:  Undecided,
		{"other", "shared", "public"}:  Undecided,
		{"shared", "secret", "other"}:  Deny,
		{"secret", "other", "shared"}:  Deny,
		{"other", "shared", "secret"}:  Deny,
	} {
		record := object.Record{Tags: object.Tags{Values: []object.Pair{{Name: "t", Value: values[0]}}}}
		for _, value := range values[1:] {
			record.Tags.AddAlternatives(object.Tags{Values: []object.Pair{{Name: "t", Value: value}}})
		}
		if actual := parsed.EvaluateRequest(&Request{Action: GetObject, Key: "cat", Record: &record}); actual != expected || record.Tags.Values[0].Value != values[0] {
			t.Errorf("the decision for %q is %d and leaves the tags %v, expected %d", values, actual, record.Tags.Values, expected)
		}
	}
}
