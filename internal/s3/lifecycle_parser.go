package s3

import (
	"cmp"
	"crypto/rand"
	"math"
	"slices"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/bucket/lifecycle"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	lifecycleRoot            = "LifecycleConfiguration"
	maxLifecycleDocumentSize = 256 << 10
	maxLifecycleRuleCount    = 1000
	maxRuleIDLength          = 255
	maxRetainedVersionCount  = 100
)

var lifecycleSchema = s3xml.Schema{
	lifecycleRoot: {"Rule"},
	"Rule": {
		"ID", "Status", "Prefix", "Filter", "Expiration", "NoncurrentVersionExpiration", "AbortIncompleteMultipartUpload",
		"Transition", "NoncurrentVersionTransition",
	},
	"Filter":                         {"Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan", "And"},
	"And":                            {"Prefix", "Tag", "ObjectSizeGreaterThan", "ObjectSizeLessThan"},
	"Tag":                            {"Key", "Value"},
	"Expiration":                     {"Days", "Date", "ExpiredObjectDeleteMarker"},
	"NoncurrentVersionExpiration":    {"NoncurrentDays", "NewerNoncurrentVersions"},
	"AbortIncompleteMultipartUpload": {"DaysAfterInitiation"},
	// These are listed so that they get NotImplemented.
	"Transition":                  {"Days", "Date", "StorageClass"},
	"NoncurrentVersionTransition": {"NoncurrentDays", "NewerNoncurrentVersions", "StorageClass"},
}

func parseLifecycleRules(document *s3xml.Element) (rules lifecycle.Rules, err error) {
	if count := len(document.Children); count == 0 || count > maxLifecycleRuleCount {
		return nil, newMalformedXMLError("<%s> has %d rules; expected 1 to %d", lifecycleRoot, count, maxLifecycleRuleCount)
	}
	for _, element := range document.Children {
		rule, err := parseLifecycleRule(&element)
		if err != nil {
			return nil, err
		}
		if slices.ContainsFunc(rules, func(other lifecycle.Rule) bool { return other.ID == rule.ID }) {
			return nil, s3error.New(s3error.InvalidArgument, "The rule ID %q occurs twice.", rule.ID)
		}
		rules = append(rules, rule)
	}
	return rules, nil
}

func parseLifecycleRule(element *s3xml.Element) (rule lifecycle.Rule, err error) {
	status := strings.TrimSpace(element.GetText("Status"))
	rule.ID, rule.IsEnabled = cmp.Or(element.GetText("ID"), rand.Text()), status == "Enabled"
	expiration, noncurrent, upload := element.FindChild("Expiration"), element.FindChild("NoncurrentVersionExpiration"), element.FindChild("AbortIncompleteMultipartUpload")
	switch {
	case cmp.Or(element.FindChild("Transition"), element.FindChild("NoncurrentVersionTransition")) != nil:
		return rule, newNotImplementedError("A transition to another storage class")
	case utf8.RuneCountInString(rule.ID) > maxRuleIDLength:
		return rule, s3error.New(s3error.InvalidArgument, "A rule ID has more than %d characters.", maxRuleIDLength)
	case !rule.IsEnabled && status != "Disabled":
		return rule, newMalformedXMLError("<Status> is %q; expected Enabled or Disabled", status)
	case cmp.Or(expiration, noncurrent, upload) == nil:
		return rule, s3error.New(s3error.InvalidRequest, "Rule %q has no action.", rule.ID)
	}
	if err = checkRepetitions(element, "Tag"); err == nil {
		rule.Filter, err = parseLifecycleFilter(element)
	}
	if err == nil && expiration != nil {
		err = parseExpiration(expiration, &rule)
	}
	if err == nil && noncurrent != nil {
		if rule.NoncurrentDays, err = parseDayCount(noncurrent, "NoncurrentDays"); err == nil && len(noncurrent.Children) > 1 {
			rule.RetainedVersionCount, err = parseIntegerElement(noncurrent, "NewerNoncurrentVersions", 1, maxRetainedVersionCount)
		}
	}
	if err == nil && upload != nil {
		rule.UploadDays, err = parseDayCount(upload, "DaysAfterInitiation")
	}
	filtersContent := len(rule.Filter.Tags) > 0 || cmp.Or(rule.Filter.SizeGreaterThan, rule.Filter.SizeLessThan) != nil
	if err == nil && filtersContent && (upload != nil || rule.RemovesLoneMarkers) {
		err = s3error.New(s3error.InvalidRequest, "Rule %q cannot filter uploads or delete markers by tag or size.", rule.ID)
	}
	return rule, err
}

func parseExpiration(element *s3xml.Element, rule *lifecycle.Rule) (err error) {
	if len(element.Children) != 1 {
		return newMalformedXMLError("<Expiration> must hold one of <Days>, <Date> and <ExpiredObjectDeleteMarker>")
	}
	switch child := element.Children[0]; child.Name {
	case "Days":
		rule.Days, err = parseDayCount(element, child.Name)
	case "Date":
		date, parseError := time.Parse(time.RFC3339, strings.TrimSpace(child.Text))
		if rule.Date = date.UnixMilli(); parseError != nil || rule.Date <= 0 || rule.Date%lifecycle.Day != 0 {
			err = s3error.New(s3error.InvalidArgument, "<Date> is %q; expected a midnight UTC after 1970-01-01, in ISO 8601 format.", child.Text)
		}
	default:
		rule.RemovesLoneMarkers, err = parseBooleanElement(element, child.Name)
	}
	return err
}

func parseLifecycleFilter(rule *s3xml.Element) (filter lifecycle.Filter, err error) {
	element, barePrefix := rule.FindChild("Filter"), rule.FindChild("Prefix")
	switch {
	case (element == nil) == (barePrefix == nil):
		return filter, newMalformedXMLError("a <Rule> must hold either <Filter> or <Prefix>; an empty one selects every object")
	case element == nil:
		return lifecycle.Filter{Prefix: barePrefix.Text, IsBarePrefix: true}, nil
	case len(element.Children) > 1:
		return filter, newMalformedXMLError("<Filter> has %d elements; combine them in <And>", len(element.Children))
	}
	element = cmp.Or(element.FindChild("And"), element)
	filter.Prefix = element.GetText("Prefix")
	for _, child := range element.Children {
		if child.Name == "Tag" {
			filter.Tags = append(filter.Tags, object.Pair{Name: child.GetText("Key"), Value: child.GetText("Value")})
		}
	}
	if filter.SizeGreaterThan, err = parseSizeBound(element, "ObjectSizeGreaterThan"); err != nil {
		return filter, err
	}
	if filter.SizeLessThan, err = parseSizeBound(element, "ObjectSizeLessThan"); err != nil {
		return filter, err
	}
	if lower, upper := filter.SizeGreaterThan, filter.SizeLessThan; lower != nil && upper != nil && *lower >= *upper {
		return filter, s3error.New(s3error.InvalidRequest, "ObjectSizeGreaterThan %d is not below ObjectSizeLessThan %d.", *lower, *upper)
	}
	return filter, validateTags(filter.Tags, maxObjectTagCount)
}

// parseSizeBound returns nil if parent lacks the named child.
func parseSizeBound(parent *s3xml.Element, name string) (*int64, error) {
	if parent.FindChild(name) == nil {
		return nil, nil
	}
	size, err := parseIntegerElement[int64](parent, name, 0, math.MaxInt64)
	return &size, err
}

func parseDayCount(parent *s3xml.Element, name string) (int, error) {
	return parseIntegerElement(parent, name, 1, math.MaxInt32)
}
