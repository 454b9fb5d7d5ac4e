// Package policy parses and evaluates S3 bucket policies and session policies. It does no I/O and reads no clock.
package policy

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// anonymousUserID is the aws:userid of a request without a signature.
const anonymousUserID = "anonymous"

// Policy is a parsed bucket policy. It is immutable.
type Policy struct {
	source     source
	statements []statement
	isPublic   bool

	needsVersion4Actions bool
}

// Request is one action for which a user needs permission.
type Request struct {
	Action Action
	Bucket string // Only a session policy reads it.
	Key    string
	// IsPrefix asks for every version of every key that starts with Key. A Deny
	// applies if it matches any of them, and an Allow only if it matches all.
	IsPrefix bool
	// IsPreliminary resolves the conditions on Record, Tags, Lock and WriteHeaders in the
	// user's favor. The caller must evaluate those in another Request.
	IsPreliminary bool
	// IsFromAnyClient resolves the conditions on IsSecure, SourceAddress and Headers in the user's favor.
	IsFromAnyClient bool

	User     object.UserID // Empty if anonymous.
	UserName string
	// IsBucketOwner exempts the request from the rule for unconfirmed tags, so that no Deny keeps the owner from inspecting and setting them.
	IsBucketOwner bool
	Time          time.Time
	IsSecure      bool
	// A condition on SourceAddress while it is zero, or on Record while it is nil, is resolved against the user.
	SourceAddress netip.Addr
	Record        *object.Record
	// UnknownTagNames are the tags of Record on which a condition is resolved against the user too.
	UnknownTagNames []string

	VersionID    string
	CopySource   string        // BUCKET/KEY, without escapes.
	Query        []object.Pair // Of a listing.
	Headers      []object.Pair // Of the HTTP request, with lower-case names.
	WriteHeaders []object.Pair // Headers, or the fields of a form upload.
	Tags         []object.Pair // What the request stores.
	Lock         object.Lock   // What the request states, without the bucket's default retention.
}

func (r *Request) getUserID() string { return cmp.Or(string(r.User), anonymousUserID) }

// Decision is the result of a policy for one Request.
type Decision uint8

// The decisions.
const (
	Undecided Decision = iota // No statement applies.
	Allow
	Deny
)

type statement struct {
	effect     Decision
	principals principalSet
	actions    Action
	resources  resourceSet
	conditions []condition
}

type principalSet struct {
	users       []object.UserID
	hasEveryone bool
	isNegated   bool
}

type resourceSet struct {
	keys      []pattern
	hasBucket bool
	isNegated bool
	// spansBuckets means that keys matches BUCKET and BUCKET/KEY, as in a session policy.
	spansBuckets bool
}

// EvaluateRequest returns Deny if any Deny statement applies, and otherwise Allow if any Allow statement does.
// If the record has object.Tags.Alternatives, a Deny needs to apply to only one of its tag sets, and an Allow must apply to each.
// If its tags are unconfirmed, every condition on them is resolved against any user but the bucket's owner.
func (p *Policy) EvaluateRequest(request *Request) Decision {
	decision := p.evaluateStatements(request)
	if request.Record == nil || len(request.Record.Tags.Alternatives) == 0 {
		return decision
	}
	alternative := *request
	alternative.Record = new(*request.Record)
	for _, values := range request.Record.Tags.Alternatives {
		alternative.Record.Tags.Values, alternative.UnknownTagNames = object.GetStatedTags(values), request.UnknownTagNames
		if object.IsUnconfirmedTagSet(values) && !request.IsBucketOwner {
			alternative.UnknownTagNames = []string{""}
		}
		if other := p.evaluateStatements(&alternative); decision != Deny && other != Allow {
			decision = other
		}
	}
	return decision
}

func (p *Policy) evaluateStatements(request *Request) Decision {
	decision := Undecided
	for index := range p.statements {
		if s := &p.statements[index]; s.effect > decision && s.appliesTo(request) {
			decision = s.effect
		}
	}
	return decision
}

// MayAllow reports whether any Allow statement names user and one of actions. p may be nil.
func (p *Policy) MayAllow(user object.UserID, actions Action) bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool {
		return s.effect == Allow && s.actions&actions != 0 && s.principals.containsUser(user)
	})
}

// GetDocument returns the text that was parsed, or "" if p is nil.
func (p *Policy) GetDocument() string {
	if p == nil {
		return ""
	}
	return p.source.Document
}

// CheckSamePrincipals returns an error if a name is bound to another user in p than in previous, which may be nil.
// Otherwise any edit of a policy would pass a deleted user's access to a later user of the same name.
func (p *Policy) CheckSamePrincipals(previous *Policy) error {
	if previous == nil {
		return nil
	}
	for name, id := range p.source.Users {
		if previousID, found := previous.source.Users[name]; found && previousID != id {
			return fmt.Errorf("in the current policy %q is a deleted user; remove it, or name the new user by its ID %s", name, id)
		}
	}
	return nil
}

// IsPublic reports whether an Allow statement is limited neither to fixed users nor to narrow address ranges. p may be nil.
func (p *Policy) IsPublic() bool { return p != nil && p.isPublic }

// UsesObjectTags reports whether any condition reads the tags of Request.Record. p may be nil.
func (p *Policy) UsesObjectTags() bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool {
		return slices.ContainsFunc(s.conditions, func(c condition) bool { return c.key.isExistingTag })
	})
}

// UsesSourceAddress reports whether any condition reads Request.SourceAddress. p may be nil.
func (p *Policy) UsesSourceAddress() bool {
	return p != nil && slices.ContainsFunc(p.statements, func(s statement) bool {
		return slices.ContainsFunc(s.conditions, func(c condition) bool { return c.key.valueType == typeAddress })
	})
}

func (s *statement) isPublic() bool {
	return s.effect == Allow && s.principals.hasEveryone && !slices.ContainsFunc(s.conditions, func(c condition) bool { return c.excludesPublic })
}

func (s *statement) appliesTo(request *Request) bool {
	if s.actions&request.Action == 0 || !s.principals.containsUser(request.User) || !s.resources.matchesRequest(request, s.effect) {
		return false
	}
	for index := range s.conditions {
		if !s.conditions[index].holdsFor(request, s.effect) {
			return false
		}
	}
	return true
}

func (p *principalSet) containsUser(user object.UserID) bool {
	return (p.hasEveryone || slices.Contains(p.users, user)) != p.isNegated
}

func (r *resourceSet) matchesRequest(request *Request, effect Decision) bool {
	name, isOnBucket := request.Key, request.Action&bucketActions != 0
	switch {
	case r.spansBuckets && isOnBucket:
		name = request.Bucket
	case r.spansBuckets:
		name = request.Bucket + "/" + request.Key
	case isOnBucket:
		return r.hasBucket != r.isNegated
	}
	matches := pattern.matchesText
	if request.IsPrefix && !isOnBucket {
		if matches = pattern.coversPrefix; (effect == Deny) != r.isNegated {
			matches = pattern.overlapsPrefix
		}
	}
	return r.isNegated != slices.ContainsFunc(r.keys, func(key pattern) bool {
		expanded, isDefined := key.expandVariables(request)
		return isDefined && matches(expanded, name)
	})
}

// getActions returns the actions whose kind of resource the set can match.
func (r *resourceSet) getActions() (actions Action) {
	if r.hasBucket != r.isNegated || r.spansBuckets {
		actions |= bucketActions
	}
	if len(r.keys) > 0 || r.isNegated {
		actions |= objectActions
	}
	return actions
}
