package s3

import (
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	oneDayElement = "<Expiration><Days>1</Days></Expiration>"
	tagElement    = "<Tag><Key>k</Key><Value>v</Value></Tag>"
	abortElement  = "<AbortIncompleteMultipartUpload><DaysAfterInitiation>2</DaysAfterInitiation></AbortIncompleteMultipartUpload>"
	markerElement = "<Expiration><ExpiredObjectDeleteMarker>true</ExpiredObjectDeleteMarker></Expiration>"
)

// ruleErrorCodes maps the elements of a rule to the code of its refusal, if any.
var ruleErrorCodes = map[string]s3error.Code{
	"<Prefix> a</Prefix>" + markerElement + abortElement:                                                                                                         "",
	"<Filter><And><Prefix>a</Prefix>" + tagElement + "<ObjectSizeGreaterThan>0</ObjectSizeGreaterThan></And></Filter>" + oneDayElement:                           "",
	"<Filter/><Expiration><Date>2030-01-01T00:00:00.000Z</Date></Expiration>":                                                                                    "",
	"<Filter/><NoncurrentVersionExpiration><NoncurrentDays>1</NoncurrentDays><NewerNoncurrentVersions>2</NewerNoncurrentVersions></NoncurrentVersionExpiration>": "",

	"<Filter/><Transition><Days>1</Days></Transition>" + oneDayElement: s3error.NotImplemented,
	"<Filter/><DelMarkerExpiration/>" + oneDayElement:                  s3error.MalformedXML,
	oneDayElement: s3error.MalformedXML,
	"<Filter/><Prefix>a</Prefix>" + oneDayElement:                           s3error.MalformedXML,
	"<Filter/><Filter><Prefix>a</Prefix></Filter>" + oneDayElement:          s3error.MalformedXML,
	"<Filter>a</Filter>" + oneDayElement:                                    s3error.MalformedXML,
	"<Filter><Prefix>a</Prefix>" + tagElement + "</Filter>" + oneDayElement: s3error.MalformedXML,
	"<Filter/><Expiration/>":                                                s3error.MalformedXML,
	"<Filter/>":                                                             s3error.InvalidRequest,
	"<Filter>" + tagElement + "</Filter>" + abortElement:                    s3error.InvalidRequest,
	"<Filter>" + tagElement + "</Filter>" + markerElement:                   s3error.InvalidRequest,
	"<Filter/><Expiration><Days>0</Days></Expiration>":                      s3error.InvalidArgument,
	"<Filter/><NoncurrentVersionExpiration/>":                               s3error.InvalidArgument,
	"<Filter/><Expiration><Date>2030-01-01T00:00:01Z</Date></Expiration>":   s3error.InvalidArgument,
}

func formatLifecycleDocument(elements string) string {
	return "<LifecycleConfiguration><Rule><Status>Enabled</Status>" + elements + "</Rule></LifecycleConfiguration>"
}

func parseLifecycleDocument(text string) (lifecycle.Rules, error) {
	document, err := s3xml.Parse(text, lifecycleRoot, lifecycleSchema)
	if err != nil {
		return nil, newMalformedXMLError("%v", err)
	}
	return parseLifecycleRules(&document)
}

func TestLifecycleRulesAreValidated(t *testing.T) {
	for elements, expected := range ruleErrorCodes {
		if _, err := parseLifecycleDocument(formatLifecycleDocument(elements)); s3error.GetCode(err) != expected {
			t.Errorf("%s: the error is %v, expected code %q", elements, err, expected)
		}
	}
}

// FuzzLifecycleRules requires that what GetBucketLifecycleConfiguration returns has the accepted rules.
func FuzzLifecycleRules(f *testing.F) {
	for elements := range ruleErrorCodes {
		f.Add(formatLifecycleDocument(elements))
	}
	f.Fuzz(func(t *testing.T, text string) {
		rules, err := parseLifecycleDocument(text)
		if err != nil {
			return
		}
		var xml s3xml.Writer
		xml.Reset(lifecycleRoot)
		addLifecycleRules(&xml, rules)
		if returned, err := parseLifecycleDocument(string(xml.Finish())); err != nil || !reflect.DeepEqual(returned, rules) {
			t.Fatalf("the returned rules are %+v with error %v, expected %+v", returned, err, rules)
		}
	})
}
