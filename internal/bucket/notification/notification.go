// Package notification holds the rules by which a bucket's events are pushed to targets.
package notification

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

// MaxRuleCount is the number of rules that one bucket can have.
const MaxRuleCount = 100

// arnPrefix precedes the name of a target.
const arnPrefix = "arn:epochstore:sqs:::"

// EventName is the type of an event, without "s3:".
type EventName string

// The events.
const (
	ObjectPut       EventName = "ObjectCreated:Put" // Also a POST, and a copy of the bytes.
	ObjectCopied    EventName = "ObjectCreated:Copy"
	UploadCompleted EventName = "ObjectCreated:CompleteMultipartUpload"
	ObjectDeleted   EventName = "ObjectRemoved:Delete"
	MarkerCreated   EventName = "ObjectRemoved:DeleteMarkerCreated"
	PrefixPurged    EventName = "ObjectRemoved:Purge"
	ObjectExpired   EventName = "LifecycleExpiration:Delete"
	MarkerOfExpiry  EventName = "LifecycleExpiration:DeleteMarkerCreated"
	TagsPut         EventName = "ObjectTagging:Put"
	TagsDeleted     EventName = "ObjectTagging:Delete"
	ACLPut          EventName = "ObjectAcl:Put"
)

var eventNames = []EventName{ObjectPut, ObjectCopied, UploadCompleted, ObjectDeleted, MarkerCreated, PrefixPurged, ObjectExpired, MarkerOfExpiry, TagsPut, TagsDeleted, ACLPut}

// Rule selects the events that one target receives.
type Rule struct {
	ID      string   `json:"id"`
	Target  string   `json:"target"`
	IsTopic bool     `json:"is_topic,omitempty"` // It only selects the XML element.
	Events  []string `json:"events"`             // Such as "s3:ObjectCreated:*".
	Prefix  string   `json:"prefix,omitempty"`
	Suffix  string   `json:"suffix,omitempty"`
	// StatedPrefix and StatedSuffix are the values in the request, if those differ from the results of EncodeKey.
	// They need release.VersionRecoveryRules.
	StatedPrefix string `json:"stated_prefix,omitempty"`
	StatedSuffix string `json:"stated_suffix,omitempty"`
	Start
}

// Start is the moment since which the bucket's rules have named a target. Its deliveries begin there.
type Start struct {
	Revision          uint64       `json:"revision,omitempty"` // Of the catalog.
	Epoch             object.Epoch `json:"epoch,omitempty"`
	HasUndrainedEpoch bool         `json:"has_undrained_epoch,omitempty"`
}

// Rules is the notification configuration of a bucket.
type Rules []Rule

// FormatARN returns the name by which a rule refers to a target.
func FormatARN(target string) string { return arnPrefix + target }

// ParseARN reverses FormatARN.
func ParseARN(arn string) (target string, err error) {
	target, found := strings.CutPrefix(arn, arnPrefix)
	if !found || target == "" {
		return "", fmt.Errorf("the destination %q does not have the form %sNAME; an operator adds the targets", arn, arnPrefix)
	}
	return target, nil
}

// EncodeKey returns the form of a key in messages and filters.
func EncodeKey(key string) string { return strings.ReplaceAll(url.QueryEscape(key), "%2F", "/") }

func matchesPattern(pattern string, name EventName) bool {
	group, _, _ := strings.Cut(string(name), ":")
	return pattern == "s3:"+string(name) || pattern == "s3:"+group+":*"
}

func (r *Rule) hasEvent(name EventName) bool {
	return slices.ContainsFunc(r.Events, func(pattern string) bool { return matchesPattern(pattern, name) })
}

// Matches reports whether the rule selects an event of key. For PrefixPurged, key is the prefix.
func (r *Rule) Matches(name EventName, key string) bool {
	if name == PrefixPurged {
		return hasCommonPrefix(key, r.Prefix) && r.hasEvent(name)
	}
	return strings.HasPrefix(key, r.Prefix) && strings.HasSuffix(key, r.Suffix) && r.hasEvent(name)
}

func hasCommonPrefix(x, y string) bool { return strings.HasPrefix(x, y) || strings.HasPrefix(y, x) }

func (r *Rule) overlaps(other *Rule) bool {
	return hasCommonPrefix(r.Prefix, other.Prefix) && (strings.HasSuffix(r.Suffix, other.Suffix) || strings.HasSuffix(other.Suffix, r.Suffix)) &&
		slices.ContainsFunc(eventNames, func(name EventName) bool { return r.hasEvent(name) && other.hasEvent(name) })
}

// Validate returns an error for what Amazon S3 refuses, and for an event that this store cannot tell from another.
func (r Rules) Validate() error {
	if len(r) > MaxRuleCount {
		return fmt.Errorf("the configuration has %d rules, expected at most %d", len(r), MaxRuleCount)
	}
	for index := range r {
		rule := &r[index]
		if len(rule.Events) == 0 {
			return fmt.Errorf("rule %q has no event", rule.ID)
		}
		for _, pattern := range rule.Events {
			if !slices.ContainsFunc(eventNames, func(name EventName) bool { return matchesPattern(pattern, name) }) {
				return fmt.Errorf("the event %q is not supported", pattern)
			}
		}
		if rule.hasEvent(ObjectCopied) && !rule.hasEvent(ObjectPut) {
			return fmt.Errorf("rule %q needs s3:%s too, because most copies are reported as that", rule.ID, ObjectPut)
		}
		for _, earlier := range r[:index] {
			if earlier.ID == rule.ID || earlier.overlaps(rule) {
				return fmt.Errorf("the rules %q and %q have the same ID, or select the same event for some key", earlier.ID, rule.ID)
			}
		}
	}
	return nil
}

// FindStart returns the Start of the rules for target, or zero if there are none.
func (r Rules) FindStart(target string) Start {
	if index := slices.IndexFunc(r, func(rule Rule) bool { return rule.Target == target }); index >= 0 {
		return r[index].Start
	}
	return Start{}
}

// ListTargets returns the distinct targets in order.
func (r Rules) ListTargets() (targets []string) {
	for _, rule := range r {
		targets = append(targets, rule.Target)
	}
	slices.Sort(targets)
	return slices.Compact(targets)
}

// GetSize approximates the memory of the rules. Commands are refused by it, so it is part of the log's format.
func (r Rules) GetSize() (size int) {
	const ruleOverhead, eventSize = 128, 64
	for _, rule := range r {
		size += ruleOverhead + len(rule.ID) + len(rule.Target) + len(rule.Prefix) + len(rule.Suffix) + len(rule.StatedPrefix) + len(rule.StatedSuffix) + eventSize*len(rule.Events)
	}
	return size
}
