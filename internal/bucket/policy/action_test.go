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
