package policy

import (
	"errors"
	"fmt"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

// MaxDocumentSize is Amazon's limit on the bytes of a bucket policy.
const MaxDocumentSize = 20 << 10

const (
	currentLanguageVersion = "2012-10-17"
	initialLanguageVersion = "2008-10-17" // The default. It has no variables.

	resourceARNPrefix = "arn:aws:s3:::"
	accountARNPrefix  = "arn:aws:iam::"
	userARNPrefix     = accountARNPrefix + ":user/"
)

// UserReference has either the ID or the name of a user.
type UserReference struct {
	ID   object.UserID
	Name string
}

type parser struct {
	policy       *Policy
	findUser     func(UserReference) object.UserID
	hasVariables bool
	isSession    bool
}

// Parse returns the policy that document describes for the named bucket, or an error if any
// part of it could not be enforced. findUser returns "" for a user that does not exist.
func Parse(document, bucket string, findUser func(UserReference) object.UserID) (*Policy, error) {
	if len(document) > MaxDocumentSize {
		return nil, fmt.Errorf("the document has %d bytes; the limit is %d", len(document), MaxDocumentSize)
	}
	policy := &Policy{source: source{Document: document, Bucket: bucket, Users: map[string]object.UserID{}}}
	if err := (&parser{policy: policy, findUser: findUser}).parseDocument(); err != nil {
		return nil, err
	}
	return policy, nil
}

func (p *parser) parseDocument() error {
	value, err := decodeJSON(p.policy.source.Document)
	if err != nil {
		return err
	}
	root, err := convertToObject("the document", value, "Version", "Id", "Statement")
	if err != nil {
		return err
	}
	version := root["Version"]
	if p.hasVariables = version == currentLanguageVersion; !p.hasVariables && version != nil && version != initialLanguageVersion {
		return fmt.Errorf("element Version is %q; expected %s or %s", version, currentLanguageVersion, initialLanguageVersion)
	}
	for index, element := range convertToList(root["Statement"]) {
		parsed, err := p.parseStatement(element)
		if err != nil {
			return fmt.Errorf("statement %d: %w", index+1, err)
		}
		p.policy.statements = append(p.policy.statements, parsed)
		p.policy.isPublic = p.policy.isPublic || parsed.isPublic()
	}
	return nil
}

func (p *parser) parseStatement(value any) (s statement, err error) {
	members, err := convertToObject("Statement", value,
		"Sid", "Effect", "Principal", "NotPrincipal", "Action", "NotAction", "Resource", "NotResource", "Condition")
	if err != nil {
		return s, err
	}
	switch members["Effect"] {
	case "Allow":
		s.effect = Allow
	case "Deny":
		s.effect = Deny
	default:
		return s, errors.New("element Effect is neither Allow nor Deny")
	}
	if s.principals, err = p.parsePrincipals(members); err != nil {
		return s, err
	}
	if s.principals.isNegated && s.effect == Allow {
		return s, errors.New("element NotPrincipal requires the effect Deny")
	}
	if s.resources, err = p.parseResources(members); err != nil {
		return s, err
	}
	if s.actions, err = p.parseActionElement(members); err != nil {
		return s, err
	}
	if s.actions &= s.resources.getActions(); s.actions == 0 {
		return s, errors.New("no action applies to any resource; actions on objects need a resource of the form BUCKET/KEY")
	}
	p.recordActions(s.actions)
	if block := members["Condition"]; block != nil {
		s.conditions, err = p.parseConditions(block, s.actions)
	}
	return s, err
}

func (p *parser) parseActionElement(members jsonObject) (Action, error) {
	value, isNegated, err := members.getNegatable("Action")
	if err != nil {
		return 0, err
	}
	names, err := convertToStrings("Action", value)
	if err != nil {
		return 0, err
	}
	actions, err := p.parseActions(names)
	if isNegated {
		actions ^= p.getNameableActions()
	}
	return actions, err
}

func (p *parser) parsePrincipals(members jsonObject) (principalSet, error) {
	if p.isSession {
		if members["Principal"] != nil || members["NotPrincipal"] != nil {
			return principalSet{}, errors.New("a session policy has neither Principal nor NotPrincipal")
		}
		return principalSet{hasEveryone: true}, nil
	}
	value, isNegated, err := members.getNegatable("Principal")
	set := principalSet{isNegated: isNegated, hasEveryone: value == "*"}
	if err != nil || set.hasEveryone {
		return set, err
	}
	kinds, err := convertToObject("Principal", value, "AWS", "CanonicalUser")
	if err != nil {
		return set, err
	}
	for _, kind := range kinds.listNames() {
		principals, err := convertToStrings(kind, kinds[kind])
		if err != nil {
			return set, err
		}
		for _, principal := range principals {
			if principal == "*" {
				set.hasEveryone = true
			} else if id := p.resolvePrincipal(principal); id != "" {
				set.users = append(set.users, id)
			} else {
				return set, fmt.Errorf("principal %q names no user; expected a user ID, %sID:root or %sNAME", principal, accountARNPrefix, userARNPrefix)
			}
		}
	}
	return set, nil
}

// resolvePrincipal returns the ID of the user that principal names, or "".
func (p *parser) resolvePrincipal(principal string) object.UserID {
	reference := UserReference{ID: object.UserID(principal)}
	if name, isUser := strings.CutPrefix(principal, userARNPrefix); isUser {
		reference = UserReference{Name: name}
	} else if account, isRoot := strings.CutSuffix(principal, ":root"); isRoot && strings.HasPrefix(account, accountARNPrefix) {
		reference.ID = object.UserID(account[len(accountARNPrefix):])
	}
	if id := p.findUser(reference); id != "" {
		p.policy.source.Users[principal] = id
	}
	return p.policy.source.Users[principal]
}

func (p *parser) parseResources(members jsonObject) (resourceSet, error) {
	value, isNegated, err := members.getNegatable("Resource")
	set := resourceSet{isNegated: isNegated, spansBuckets: p.isSession}
	if err != nil {
		return set, err
	}
	resources, err := convertToStrings("Resource", value)
	if err != nil {
		return set, err
	}
	for _, resource := range resources {
		if p.isSession {
			names, err := p.parseSessionResource(resource)
			if err != nil {
				return set, err
			}
			set.keys = append(set.keys, names)
			continue
		}
		bucketARN, key, hasKey := strings.Cut(resource, "/")
		if expected := resourceARNPrefix + p.policy.source.Bucket; bucketARN != expected || (hasKey && key == "") {
			return set, fmt.Errorf("resource %q is neither %s nor %[2]s/KEY", resource, expected)
		}
		if !hasKey {
			set.hasBucket = true
			continue
		}
		keys, err := parsePattern(key, patternSyntax{hasWildcards: true, hasVariables: p.hasVariables})
		if err != nil {
			return set, err
		}
		set.keys = append(set.keys, keys)
	}
	return set, nil
}

// parseConditions parses the Condition element of a statement with the given actions.
func (p *parser) parseConditions(block any, actions Action) ([]condition, error) {
	operators, isObject := block.(jsonObject)
	if !isObject {
		return nil, errors.New("element Condition is not an object")
	}
	var conditions []condition
	for _, operatorName := range operators.listNames() {
		keys, err := convertToObject(operatorName, operators[operatorName])
		if err != nil {
			return nil, err
		}
		for _, keyName := range keys.listNames() {
			parsed, err := p.parseCondition(operatorName, keyName, keys[keyName], actions)
			if err != nil {
				return nil, fmt.Errorf("condition %q on %q: %w", operatorName, keyName, err)
			}
			conditions = append(conditions, parsed)
		}
	}
	return conditions, nil
}
