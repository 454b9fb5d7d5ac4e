package policy

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

// MaxSessionDocumentSize is Amazon's limit on the bytes of a session policy.
const MaxSessionDocumentSize = 2 << 10

// sessionActionsByName holds the actions that only a session policy can name.
var sessionActionsByName = map[string]Action{"CreateBucket": CreateBucket, "ListAllMyBuckets": ListAllMyBuckets}

// ParseSession is Parse for the policy of a session. Its statements have no principal, and their resources may be in any bucket.
func ParseSession(document string) (*Policy, error) {
	if len(document) > MaxSessionDocumentSize {
		return nil, fmt.Errorf("the document has %d bytes; the limit is %d", len(document), MaxSessionDocumentSize)
	}
	policy := &Policy{source: source{Document: document}}
	if err := (&parser{policy: policy, isSession: true}).parseDocument(); err != nil {
		return nil, err
	}
	for _, s := range policy.statements {
		// The rules for tags that have yet to drain know only the bucket's policy.
		if slices.ContainsFunc(s.conditions, func(c condition) bool { return c.key.isExistingTag }) {
			return nil, errors.New("a session policy cannot have a condition on s3:ExistingObjectTag")
		}
	}
	return policy, nil
}

// parseSessionResource returns a pattern for BUCKET and BUCKET/KEY.
func (p *parser) parseSessionResource(resource string) (pattern, error) {
	name, isARN := strings.CutPrefix(resource, resourceARNPrefix)
	if (!isARN && resource != "*") || name == "" {
		return "", fmt.Errorf("resource %q is none of *, %sBUCKET and %[2]sBUCKET/KEY", resource, resourceARNPrefix)
	}
	return parsePattern(name, patternSyntax{hasWildcards: true, hasVariables: p.hasVariables})
}
