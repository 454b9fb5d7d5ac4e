package policy

import (
	"encoding/json"
	"fmt"
	"net/netip"
	"regexp"
	"strings"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
)

const publicReadDocument = `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*"}]}`

func findAlice(reference UserReference) object.UserID {
	if reference.Name == "alice" || reference.ID == "a1" {
		return "a1"
	}
	return ""
}

func requirePolicy(t interface{ Fatalf(string, ...any) }, document string) *Policy {
	parsed, err := Parse(document, "photos", findAlice)
	if err != nil {
		t.Fatalf("Parse(%s): %v", document, err)
	}
	return parsed
}

// editDocument applies pairs of an original and its replacement to publicReadDocument.
func editDocument(pairs ...string) string {
	return strings.NewReplacer(pairs...).Replace(publicReadDocument)
}

func addCondition(operator, key, value string) string {
	return editDocument(`"Effect"`, fmt.Sprintf(`"Condition": {%q: {%q: %s}}, "Effect"`, operator, key, value))
}

var refusedDocuments = map[string]string{
	"":                        "not valid JSON",
	publicReadDocument + "{}": "not valid JSON",
	publicReadDocument + strings.Repeat(" ", MaxDocumentSize): "the limit",
	`{"Statement": []}`:                                                                          "Statement is not an object",
	editDocument("photos/*", "photos/\xff"):                                                      "UTF-8",
	editDocument("2012", "2020"):                                                                 "Version",
	editDocument(`"Effect"`, `"Effect": "Deny", "Effect"`):                                       "twice",
	editDocument(`"Effect"`, `"condition": {}, "Effect"`):                                        "not supported",
	editDocument(`"Effect"`, `"Condition": null, "Effect"`):                                      "null",
	editDocument(`"Effect"`, `"NotAction": "s3:*", "Effect"`):                                    "exactly one",
	editDocument(`"Allow"`, `["Allow"]`):                                                         "Effect",
	editDocument("Principal", "NotPrincipal"):                                                    "requires the effect Deny",
	editDocument(`"*"`, `{"Service": "logging.s3.amazonaws.com"}`):                               "not supported",
	editDocument(`"*"`, `{"AWS": "arn:aws:iam:::user/bob"}`):                                     "names no user",
	editDocument(`"s3:GetObject"`, `["s3:GetObject", "s3:RestoreObject"]`):                       "not supported",
	editDocument(`"s3:GetObject"`, `[]`):                                                         "non-empty list",
	editDocument("photos/*", "photos2/*"):                                                        "resource",
	editDocument("photos/*", "photos"):                                                           "no action applies",
	editDocument("photos/*", "photos/${aws:SourceVpc}"):                                          "variable",
	addCondition("ArnLike", "aws:username", `"x"`):                                               "operator is not supported",
	addCondition("NullIfExists", "aws:username", "true"):                                         "operator is not supported",
	addCondition("StringEquals", "aws:SourceVpc", `"x"`):                                         "key is not supported",
	addCondition("StringEquals", "aws:SourceIp", `"192.0.2.1"`):                                  "type of the key",
	addCondition("StringEquals", "s3:prefix", `"x"`):                                             "none of the statement's actions",
	addCondition("IpAddress", "aws:SourceIp", `"192.0.2.0/33"`):                                  "CIDR",
	addCondition("DateLessThan", "aws:CurrentTime", `"tomorrow"`):                                "ISO 8601",
	addCondition("Bool", "aws:SecureTransport", `"yes"`):                                         "neither true nor false",
	strings.Replace(addCondition("Null", "s3:ExistingObjectTag/x", "true"), "GetObject", "*", 1): "cannot govern",
}

func TestParseRefusesWhatItCannotEnforce(t *testing.T) {
	for document, expected := range refusedDocuments {
		if _, err := Parse(document, "photos", findAlice); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Parse(%.300s) returned %v, expected an error with %q", document, err, expected)
		}
	}
}

func makeAliceRequest() Request {
	return Request{
		Action: GetObject, Key: "alice/é.jpg", User: "a1", UserName: "alice", SourceAddress: netip.MustParseAddr("192.0.2.7"),
		Time:    time.Date(2030, 1, 2, 0, 0, 0, 0, time.UTC),
		Headers: []object.Pair{{Name: "user-agent", Value: "Thumbnailer/1"}},
		Record:  &object.Record{Tags: object.Tags{Values: []object.Pair{{Name: "Owner", Value: "alice"}}}},
	}
}

func TestConditions(t *testing.T) {
	for _, test := range []struct {
		operator, key, value string
		holds, isPublic      bool
	}{
		{"StringEquals", "AWS:UserName", `["bob", "alice"]`, true, true},
		{"StringEquals", "aws:username", `"al*"`, false, true},
		{"StringEquals", "aws:userid", `"a*"`, false, false},
		{"StringEquals", "aws:userid", `["b1", "a1"]`, true, false},
		{"StringEquals", "aws:username", `"${aws:username}"`, true, true},
		{"StringEquals", "aws:userid", `"anonymous"`, false, true},
		{"StringEqualsIfExists", "aws:username", `"bob"`, false, true},
		{"StringNotEquals", "aws:username", `["bob", "alice"]`, false, true},
		{"StringLike", "aws:username", `"a?i*"`, true, true},
		{"StringEqualsIgnoreCase", "aws:UserAgent", `"THUMBNAILER/1"`, true, true},
		{"StringLike", "aws:Referer", `"*"`, false, true},
		{"StringNotLike", "aws:Referer", `"*"`, true, true},
		{"StringLikeIfExists", "aws:Referer", `"x"`, true, true},
		{"ForAllValues:StringEquals", "aws:Referer", `"x"`, true, true},
		{"ForAnyValue:StringNotEquals", "aws:Referer", `"x"`, false, true},
		{"Null", "aws:Referer", "true", true, true},
		{"Null", "aws:username", "true", false, true},
		{"Bool", "aws:SecureTransport", "false", true, true},
		{"IpAddress", "aws:SourceIp", `["2001:db8::/32", "192.0.2.0/24"]`, true, false},
		{"IpAddress", "aws:SourceIp", `"192.0.2.8"`, false, false},
		{"IpAddress", "aws:SourceIp", `"192.0.0.0/7"`, true, true},
		{"NotIpAddress", "aws:SourceIp", `"192.0.2.8"`, true, true},
		{"DateLessThan", "aws:CurrentTime", `"2030-01-02T00:00:00Z"`, false, true},
		{"DateLessThanEquals", "aws:CurrentTime", `"2030-01-02"`, true, true},
		{"NumericGreaterThan", "aws:EpochTime", "1893542399", true, true},
		{"NumericNotEquals", "aws:EpochTime", "1893542400", false, true},
		{"StringEquals", "s3:ExistingObjectTag/Owner", `"${aws:username}"`, true, true},
		{"StringEquals", "s3:ExistingObjectTag/owner", `"alice"`, false, true},
		{"StringNotEquals", "s3:ExistingObjectTag/owner", `"alice"`, false, true},
	} {
		parsed := requirePolicy(t, addCondition(test.operator, test.key, test.value))
		if decision := parsed.EvaluateRequest(new(makeAliceRequest())); (decision == Allow) != test.holds || parsed.IsPublic() != test.isPublic {
			t.Errorf("%+v: the decision is %d and IsPublic is %t", test, decision, parsed.IsPublic())
		}
	}
}

func TestStatementElements(t *testing.T) {
	for document, expected := range map[string][2]Decision{
		publicReadDocument: {Allow, Allow},
		editDocument("}]", `}, {"Effect": "Deny", "NotPrincipal": {"AWS": "a1"}, "Action": "*", "Resource": "arn:aws:s3:::photos/*"}]`): {Allow, Deny},
		editDocument(`"*"`, `{"AWS": "arn:aws:iam::a1:root"}`):                                                                          {Allow, Undecided},
		editDocument(`"*"`, `{"CanonicalUser": ["a1"]}`):                                                                                {Allow, Undecided},
		editDocument("s3:GetObject", "S3:get*"):                                                                                         {Allow, Allow},
		editDocument("Action", "NotAction"):                                                                                             {Undecided, Undecided},
		editDocument("Action", "NotAction", "Get", "Put"):                                                                               {Allow, Allow},
		editDocument("/*", "/*/?.jpg"):                                                                                                  {Allow, Allow},
		editDocument("/*", "/alice/${*}"):                                                                                               {Undecided, Undecided},
		editDocument("/*", "/${aws:username}*"):                                                                                         {Allow, Undecided},
		editDocument("/*", "/${aws:username}*", "2012", "2008"):                                                                         {Undecided, Undecided},
		editDocument("/*", "/${aws:username}*", "Resource", "NotResource", "Allow", "Deny"):                                             {Undecided, Deny},
	} {
		parsed, alice := requirePolicy(t, document), makeAliceRequest()
		if actual := [2]Decision{parsed.EvaluateRequest(&alice), parsed.EvaluateRequest(&Request{Action: GetObject, Key: alice.Key})}; actual != expected {
			t.Errorf("%s: the decisions for alice and an anonymous user are %v, expected %v", document, actual, expected)
		}
	}
}

func TestUnknownValuesCountAgainstTheUser(t *testing.T) {
	for _, document := range []string{
		addCondition("IpAddress", "aws:SourceIp", `"192.0.2.7"`), addCondition("NotIpAddress", "aws:SourceIp", `"192.0.2.7"`),
		addCondition("StringEquals", "s3:ExistingObjectTag/x", `"y"`), addCondition("StringNotEquals", "s3:ExistingObjectTag/x", `"y"`),
	} {
		for effect, expected := range map[string]Decision{"Allow": Undecided, "Deny": Deny} {
			if actual := requirePolicy(t, strings.Replace(document, "Allow", effect, 1)).EvaluateRequest(&Request{Action: GetObject}); actual != expected {
				t.Errorf("%s with effect %s: the decision is %d, expected %d", document, effect, actual, expected)
			}
		}
	}
}

func TestVersionActionsFollowTheirCounterparts(t *testing.T) {
	for name, action := range actionsByName {
		expected, found := actionsByName[strings.Replace(name, "Object", "ObjectVersion", 1)]
		if !found {
			expected = action
		}
		if actual := action.GetVersionAction(); actual != expected {
			t.Errorf("the version action of %s is %b, expected %b", name, actual, expected)
		}
	}
}

var keyGenerator, patternGenerator = rapid.StringMatching(`[aé/]{0,4}`), rapid.StringMatching(`[aé/*?]{1,5}`)

func TestPatternsAgreeWithRegularExpressions(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := patternGenerator.Draw(t, "pattern")
		expression := regexp.MustCompile("^" + strings.NewReplacer("*", ".*", "?", ".").Replace(text) + "$")
		for _, key := range rapid.SliceOfN(keyGenerator, 30, 30).Draw(t, "keys") {
			if actual := pattern(wildcardEncoder.Replace(text)).matchesText(key); actual != expression.MatchString(key) {
				t.Fatalf("matchesText(%q) = %t", key, actual)
			}
		}
	})
}

func TestPrefixIsNeverPermittedMoreThanItsKeys(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		effect, element := rapid.SampledFrom([]string{"Allow", "Deny"}).Draw(t, "effect"), rapid.SampledFrom([]string{"Resource", "NotResource"}).Draw(t, "element")
		parsed := requirePolicy(t, editDocument("Allow", effect, "Resource", element, "/*", "/"+patternGenerator.Draw(t, "pattern")))
		for _, key := range rapid.SliceOfN(keyGenerator, 30, 30).Draw(t, "keys") {
			forKey := parsed.EvaluateRequest(&Request{Action: GetObject, Key: key})
			for length := range key + " " {
				forPrefix := parsed.EvaluateRequest(&Request{Action: GetObject, Key: key[:length], IsPrefix: true})
				if forKey != forPrefix && (forKey == Deny || forPrefix == Allow) {
					t.Fatalf("the decision is %d for key %q, but %d for prefix %q", forKey, key, forPrefix, key[:length])
				}
			}
		}
	})
}

// FuzzParse requires that an accepted policy decides the same after it has been stored.
func FuzzParse(f *testing.F) {
	f.Add(editDocument(`"*"`, `{"AWS": "arn:aws:iam:::user/alice"}`, "/*", "/${aws:username}/*"))
	f.Add(addCondition("ForAnyValue:StringLike", "s3:ExistingObjectTag/Owner", `["a*", "${?}"]`))
	f.Add(addCondition("NotIpAddressIfExists", "aws:SourceIp", `"192.0.2.0/24"`))
	for document := range refusedDocuments {
		f.Add(strings.TrimSpace(document))
	}
	f.Fuzz(func(t *testing.T, document string) {
		parsed, err := Parse(document, "photos", findAlice)
		if err != nil {
			return
		}
		var stored Policy
		encoded, err := json.Marshal(parsed)
		if err == nil {
			err = json.Unmarshal(encoded, &stored)
		}
		if err != nil || !stored.Equal(parsed) {
			t.Fatalf("the stored policy %s differs: %v", encoded, err)
		}
		for name, action := range actionsByName {
			for _, request := range []Request{makeAliceRequest(), {Key: "alice/", IsPrefix: true}} {
				if request.Action = action; stored.EvaluateRequest(&request) != parsed.EvaluateRequest(&request) {
					t.Fatalf("the stored policy decides %s differently", name)
				}
			}
		}
	})
}

func BenchmarkEvaluateRequest(b *testing.B) {
	parsed, request := requirePolicy(b, addCondition("StringEquals", "s3:ExistingObjectTag/Owner", `"alice"`)), makeAliceRequest()
	for b.Loop() {
		parsed.EvaluateRequest(&request)
	}
}

func TestDenyOnPartOfPrefixApplies(t *testing.T) {
	for _, keys := range []string{"/alice/originals/*", "/*.raw", "/?lice/1"} {
		parsed := requirePolicy(t, editDocument("Allow", "Deny", "GetObject", "DeleteObject", "/*", keys))
		if decision := parsed.EvaluateRequest(&Request{Action: DeleteObject, Key: "alice/", IsPrefix: true}); decision != Deny {
			t.Errorf("with a Deny on %s, the decision is %d, expected Deny", keys, decision)
		}
	}
}
