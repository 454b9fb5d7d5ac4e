// Package lifecycle decides when the lifecycle rules of a bucket expire a version or an upload.
// It does no I/O and reads no clock. Times are Unix milliseconds.
package lifecycle

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
)

// Day is the unit of a rule's ages, in milliseconds.
const Day = 24 * 60 * 60 * 1000

// Rules is the lifecycle configuration of a bucket. The earliest expiry of any rule applies.
type Rules []Rule

// Rule is one lifecycle rule. A zero field disables its action.
type Rule struct {
	ID        string `json:"id"`
	IsEnabled bool   `json:"enabled"`
	Filter    Filter `json:"filter,omitzero"`

	Days               int   `json:"days,omitempty"`
	Date               int64 `json:"date,omitempty"`
	RemovesLoneMarkers bool  `json:"removes_lone_markers,omitempty"`
	NoncurrentDays     int   `json:"noncurrent_days,omitempty"`
	// RetainedVersionCount exempts that many of the newest noncurrent versions from NoncurrentDays.
	RetainedVersionCount int `json:"retained_version_count,omitempty"`
	UploadDays           int `json:"upload_days,omitempty"`
}

// Filter selects the objects that satisfy all its fields.
type Filter struct {
	Prefix          string        `json:"prefix,omitempty"`
	Tags            []object.Pair `json:"tags,omitempty"`
	SizeGreaterThan *int64        `json:"size_greater_than,omitempty"`
	SizeLessThan    *int64        `json:"size_less_than,omitempty"`
	// IsBarePrefix records that the rule had a Prefix element in place of a Filter.
	IsBarePrefix bool `json:"bare_prefix,omitempty"`
}

// Expiry is the time from which a rule removes something. The zero Expiry never comes.
type Expiry struct {
	Time int64
	Rule *Rule
}

// IsDue reports whether the expiry has come at now.
func (e Expiry) IsDue(now int64) bool { return e.Rule != nil && e.Time <= now }

// CountPredicates returns the number of prefixes, tags and size bounds that f has.
func (f *Filter) CountPredicates() int {
	count := len(f.Tags)
	for _, isSet := range []bool{f.Prefix != "", f.SizeGreaterThan != nil, f.SizeLessThan != nil} {
		if isSet {
			count++
		}
	}
	return count
}

func (f *Filter) matchesObject(name string, record *object.Record) bool {
	return strings.HasPrefix(name, f.Prefix) &&
		(f.SizeGreaterThan == nil || record.Content.GetPlaintextSize() > *f.SizeGreaterThan) &&
		(f.SizeLessThan == nil || record.Content.GetPlaintextSize() < *f.SizeLessThan) &&
		!slices.ContainsFunc(f.Tags, func(tag object.Pair) bool { return !record.Tags.ContainsTag(tag) })
}

// addDays returns the first midnight UTC that is more than dayCount days after start.
func addDays(start int64, dayCount int) int64 { return (start/Day + int64(dayCount) + 1) * Day }

// findExpiry returns the earliest time that getTime gives for an enabled rule that matches.
func (r Rules) findExpiry(name string, record *object.Record, getTime func(*Rule) (time int64, applies bool)) (earliest Expiry) {
	for index := range r {
		rule := &r[index]
		if !rule.IsEnabled || !rule.Filter.matchesObject(name, record) {
			continue
		}
		if time, applies := getTime(rule); applies && !earliest.IsDue(time) {
			earliest = Expiry{Time: time, Rule: rule}
		}
	}
	return earliest
}

// FindCurrentExpiry returns the expiry of a current version that is not a delete marker.
func (r Rules) FindCurrentExpiry(name string, record *object.Record, modifiedAt int64) Expiry {
	return r.findExpiry(name, record, func(rule *Rule) (int64, bool) {
		if rule.Date != 0 {
			return rule.Date, true
		}
		return addDays(modifiedAt, rule.Days), rule.Days != 0
	})
}

// FindNoncurrentExpiry returns the expiry of a version whose successor dates
// from replacedAt, and above which the object has newerCount noncurrent versions.
func (r Rules) FindNoncurrentExpiry(name string, record *object.Record, replacedAt int64, newerCount int) Expiry {
	return r.findExpiry(name, record, func(rule *Rule) (int64, bool) {
		return addDays(replacedAt, rule.NoncurrentDays), rule.NoncurrentDays != 0 && newerCount >= rule.RetainedVersionCount
	})
}

// FindMarkerExpiry returns the expiry of a delete marker that is the only version of its object.
func (r Rules) FindMarkerExpiry(name string, marker *object.Record) Expiry {
	return r.findExpiry(name, marker, func(rule *Rule) (int64, bool) {
		if rule.Days != 0 {
			return addDays(marker.GetLastModified(), rule.Days), true
		}
		return rule.Date, rule.Date != 0 || rule.RemovesLoneMarkers
	})
}

// FindUploadExpiry returns the expiry of an open multipart upload.
func (r Rules) FindUploadExpiry(name string, createdAt int64) Expiry {
	return r.findExpiry(name, new(object.Record), func(rule *Rule) (int64, bool) {
		return addDays(createdAt, rule.UploadDays), rule.UploadDays != 0
	})
}

// ListPrefixes returns, in order, disjoint prefixes that contain every version which can expire.
func (r Rules) ListPrefixes() []string {
	var prefixes, disjoint []string
	for _, rule := range r {
		if rule.IsEnabled && (rule.HasExpiration() || rule.NoncurrentDays != 0) {
			prefixes = append(prefixes, rule.Filter.Prefix)
		}
	}
	slices.Sort(prefixes)
	for _, prefix := range prefixes {
		if len(disjoint) == 0 || !strings.HasPrefix(prefix, disjoint[len(disjoint)-1]) {
			disjoint = append(disjoint, prefix)
		}
	}
	return disjoint
}

// HasExpiration reports whether the rule acts on current versions or lone delete markers.
func (r *Rule) HasExpiration() bool { return r.Days != 0 || r.Date != 0 || r.RemovesLoneMarkers }
