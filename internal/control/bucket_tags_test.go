package control

import (
	"testing"

	"github.com/epochstore/epochstore/internal/lifecycle"
	"github.com/epochstore/epochstore/internal/policy"
	"github.com/epochstore/epochstore/internal/release"
)

func TestNewBucketSettingsWaitForTheClusterVersion(t *testing.T) {
	makePolicyCommand := func(action, resource string) Command {
		parsed, err := policy.Parse(`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:`+action+`", "Resource": "arn:aws:s3:::`+resource+`"}}`, "photos", nil)
		if err != nil {
			t.Fatal(err)
		}
		return SetBucketPolicy{Policy: parsed}
	}
	for index, test := range []struct {
		command Command
		isNew   bool
	}{
		{SetBucketTags{}, true},
		{SetBucketLifecycle{Rules: lifecycle.Rules{{Days: 1}}}, false},
		{SetBucketLifecycle{Rules: lifecycle.Rules{{Days: 1}, {Syntax: lifecycle.Syntax{HasEmptyFilter: true}}}}, true},
		{SetBucketPolicy{}, false},
		{makePolicyCommand("*", "photos"), false},
		{makePolicyCommand("*Tagging", "photos/*"), false},
		{makePolicyCommand("*Tagging", "photos"), true},
		{makePolicyCommand("GetBucketTagging", "photos"), true},
	} {
		if err := release.VersionExtensible.CheckCommand(test.command); (err != nil) != test.isNew {
			t.Errorf("case %d: the error is %v, but isNew is %t", index, err, test.isNew)
		}
	}
}
