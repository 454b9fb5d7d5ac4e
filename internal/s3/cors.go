package s3

import (
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/http/httpguts"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const maxCORSRuleCount = 100

var corsSchema = s3xml.Schema{
	"CORSConfiguration": {"CORSRule"},
	"CORSRule":          {"ID", "AllowedOrigin", "AllowedMethod", "AllowedHeader", "ExposeHeader", "MaxAgeSeconds"},
}

func getBucketCORS(r *request) error {
	if len(r.bucket.CORS) == 0 {
		return s3error.New(s3error.NoSuchCORSConfiguration, "The bucket has no CORS configuration.")
	}
	xml := r.startXML("CORSConfiguration")
	addEach := func(element string, values []string) {
		for _, value := range values {
			xml.AddString(element, value)
		}
	}
	for _, rule := range r.bucket.CORS {
		xml.OpenElement("CORSRule")
		xml.AddOptional("ID", rule.ID)
		addEach("AllowedOrigin", rule.AllowedOrigins)
		addEach("AllowedMethod", rule.AllowedMethods)
		addEach("AllowedHeader", rule.AllowedHeaders)
		addEach("ExposeHeader", rule.ExposeHeaders)
		if rule.MaxAgeSeconds != nil {
			xml.AddInteger("MaxAgeSeconds", int64(*rule.MaxAgeSeconds))
		}
		xml.CloseElement()
	}
	return r.sendXML()
}

func putBucketCORS(r *request) error {
	document, err := r.readRequiredDocument("CORSConfiguration", corsSchema, maxSmallDocumentSize)
	if err != nil {
		return err
	}
	if count := len(document.Children); count == 0 || count > maxCORSRuleCount {
		return newMalformedXMLError("<CORSConfiguration> has %d rules; expected 1 to %d", count, maxCORSRuleCount)
	}
	rules := make([]control.CORSRule, len(document.Children))
	for index := range rules {
		if rules[index], err = parseCORSRule(&document.Children[index]); err != nil {
			return err
		}
	}
	return r.setCORSRules(rules)
}

func deleteBucketCORS(r *request) error {
	if err := r.setCORSRules(nil); err != nil {
		return err
	}
	return r.sendNoContent()
}

func (r *request) setCORSRules(rules []control.CORSRule) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	return r.server.control.SetBucketCORS(r.makeChangeContext(), r.bucket.Bucket, rules)
}

func parseCORSRule(element *s3xml.Element) (control.CORSRule, error) {
	var rule control.CORSRule
	for _, child := range element.Children {
		value := strings.TrimSpace(child.Text)
		isValid := strings.Count(value, "*") <= 1
		switch child.Name {
		case "ID":
			rule.ID, isValid = value, true
		case "AllowedOrigin":
			rule.AllowedOrigins = append(rule.AllowedOrigins, value)
		case "AllowedHeader":
			rule.AllowedHeaders = append(rule.AllowedHeaders, value)
		case "AllowedMethod":
			rule.AllowedMethods = append(rule.AllowedMethods, value)
			isValid = slices.Contains([]string{"GET", "HEAD", "PUT", "POST", "DELETE"}, value)
		case "ExposeHeader":
			rule.ExposeHeaders = append(rule.ExposeHeaders, value)
			isValid = httpguts.ValidHeaderFieldName(value)
		case "MaxAgeSeconds":
			seconds, err := strconv.Atoi(value)
			rule.MaxAgeSeconds, isValid = &seconds, err == nil && seconds >= 0
		}
		if !isValid {
			return rule, s3error.New(s3error.InvalidRequest, "%q is not a valid %s.", value, child.Name)
		}
	}
	if len(rule.AllowedOrigins) == 0 || len(rule.AllowedMethods) == 0 {
		return rule, newMalformedXMLError("a <CORSRule> lacks <AllowedOrigin> or <AllowedMethod>")
	}
	return rule, nil
}

func answerPreflight(r *request) error {
	origin, method := r.Headers.Get("origin"), r.Headers.Get("access-control-request-method")
	if origin == "" || method == "" {
		return s3error.New(s3error.InvalidRequest, "OPTIONS requires the headers Origin and Access-Control-Request-Method.")
	}
	headers := strings.ToLower(r.Headers.Get("access-control-request-headers"))
	rule := findCORSRule(r.bucket.CORS, origin, method, headers)
	if rule == nil {
		return s3error.New(s3error.AccessForbidden, "No CORS rule of the bucket allows this origin, method and set of headers.")
	}
	r.addRuleHeaders(rule, origin)
	if headers != "" {
		r.addHeader("Access-Control-Allow-Headers", headers)
	}
	return nil
}

// addCORSHeaders lets a browser read the response, even if it is an error that
// arose before the bucket was resolved, such as an expired signature.
func (r *request) addCORSHeaders() {
	bucket, origin := r.bucket.Bucket, r.Headers.Get("origin")
	if bucket == nil && origin != "" {
		bucket = r.server.control.GetConfiguration().GetBucket(r.bucketName)
	}
	if bucket == nil || len(bucket.CORS) == 0 {
		return
	}
	r.addHeader("Vary", "Origin, Access-Control-Request-Headers, Access-Control-Request-Method")
	if rule := findCORSRule(bucket.CORS, origin, r.Method, ""); rule != nil && origin != "" {
		r.addRuleHeaders(rule, origin)
	}
}

func (r *request) addRuleHeaders(rule *control.CORSRule, origin string) {
	if slices.Contains(rule.AllowedOrigins, "*") {
		r.addHeader("Access-Control-Allow-Origin", "*")
	} else {
		r.addHeader("Access-Control-Allow-Origin", origin)
		r.addHeader("Access-Control-Allow-Credentials", "true")
	}
	r.addHeader("Access-Control-Allow-Methods", strings.Join(rule.AllowedMethods, ", "))
	if len(rule.ExposeHeaders) > 0 {
		r.addHeader("Access-Control-Expose-Headers", strings.Join(rule.ExposeHeaders, ", "))
	}
	if rule.MaxAgeSeconds != nil {
		r.addHeader("Access-Control-Max-Age", strconv.Itoa(*rule.MaxAgeSeconds))
	}
}

// findCORSRule returns the first rule that allows the origin, the method and
// each of the comma-separated headers, or nil.
func findCORSRule(rules []control.CORSRule, origin, method, headers string) *control.CORSRule {
	for index := range rules {
		rule := &rules[index]
		isAllowed := slices.Contains(rule.AllowedMethods, method) && matchAnyPattern(rule.AllowedOrigins, origin)
		for header := range strings.FieldsFuncSeq(headers, func(c rune) bool { return c == ',' || c == ' ' }) {
			isAllowed = isAllowed && matchAnyPattern(rule.AllowedHeaders, header)
		}
		if isAllowed {
			return rule
		}
	}
	return nil
}

// matchAnyPattern matches text, ignoring case, against patterns with at most one "*" each.
func matchAnyPattern(patterns []string, text string) bool {
	return slices.ContainsFunc(patterns, func(pattern string) bool {
		prefix, suffix, hasWildcard := strings.Cut(strings.ToLower(pattern), "*")
		rest, hasPrefix := strings.CutPrefix(strings.ToLower(text), prefix)
		return hasPrefix && ((rest == "" && !hasWildcard) || (hasWildcard && strings.HasSuffix(rest, suffix)))
	})
}
