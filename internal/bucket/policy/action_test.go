package policy

import (
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestPolicyNeedsVersion4OnlyIfAnOlderNodeWouldRefuseIt(t *testing.T) {
	for actions, expected := range map[string]bool{
		`"s3:*"`:           false,
		`"s3:GetBucket*"`:  false,
		`"s3:Get*Tagging"`: true, // Its other actions need an object as the resource.
		`["s3:ListBucket", "s3:PutBucketTagging"]`: true,
	} {
		document := fmt.Sprintf(`{"Statement": {"Effect": "Deny", "Principal": "*", "Action": %s, "Resource": "arn:aws:s3:::photos"}}`, actions)
		if actual := require.Value(Parse(document, "photos", nil)).NeedsVersion4Actions(); actual != expected {
			t.Errorf("Action %s: NeedsVersion4Actions() = %t, expected %t", actions, actual, expected)
		}
	}
}

func TestPolicyWithObjectLockNeedsVersion4(t *testing.T) {
	for statement, expected := range map[string]bool{
		`"Action": "s3:PutObject*"`: false,
		`"Action": "s3:*Retention"`: true,
		`"Action": "s3:PutObject", "Condition": {"Null": {"s3:object-lock-mode": true}}`: true,
		`"Action": "s3:PutObject", "Condition": {"Null": {"s3:x-amz-acl": true}}`:        false,
		`"Action": "s3:GetObject", "Condition": {"Null": {"s3:VersionId": true}}`:        false,
	} {
		document := fmt.Sprintf(`{"Statement": {"Effect": "Deny", "Principal": "*", %s, "Resource": "arn:aws:s3:::photos/*"}}`, statement)
		if actual := require.Value(Parse(document, "photos", nil)).NeedsVersion4Actions(); actual != expected {
			t.Errorf("%s: NeedsVersion4Actions() = %t, expected %t", statement, actual, expected)
		}
	}
}
