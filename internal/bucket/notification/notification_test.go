package notification

import (
	"strings"
	"testing"
)

func TestValidateRefusesAmbiguousAndUnsupportedRules(t *testing.T) {
	created, removed := []string{"s3:ObjectCreated:*"}, []string{"s3:ObjectRemoved:*"}
	for expected, rules := range map[string]Rules{
		"":                 {{ID: "1", Events: created, Suffix: ".jpg"}, {ID: "2", Events: created, Suffix: ".png"}, {ID: "3", Events: removed}},
		"has no event":     {{ID: "1"}},
		"is not supported": {{ID: "1", Events: []string{"s3:ObjectCreated:Post"}}},
		"most copies":      {{ID: "1", Events: []string{"s3:ObjectCreated:Copy"}}},
		"the same ID":      {{ID: "1", Events: created}, {ID: "1", Events: removed}},
		"the same event":   {{ID: "1", Events: created, Prefix: "a", Suffix: "jpg"}, {ID: "2", Events: []string{"s3:ObjectCreated:Put"}, Prefix: "ab", Suffix: ".jpg"}},
		"at most 100":      make(Rules, MaxRuleCount+1),
	} {
		if err := rules.Validate(); (err == nil) != (expected == "") || (err != nil && !strings.Contains(err.Error(), expected)) {
			t.Errorf("rules %+v give the error %v, expected %q", rules, err, expected)
		}
	}
}

func TestPurgeMatchesEveryRuleWhoseKeysItMayCover(t *testing.T) {
	rule := Rule{Events: []string{"s3:ObjectRemoved:*"}, Prefix: "alice/photos/", Suffix: ".jpg"}
	for prefix, expected := range map[string]bool{"alice/": true, "alice/photos/2020/": true, "alice/videos/": false} {
		if rule.Matches(PrefixPurged, prefix) != expected {
			t.Errorf("the purge of %q matches = %v, expected %v", prefix, !expected, expected)
		}
	}
}
