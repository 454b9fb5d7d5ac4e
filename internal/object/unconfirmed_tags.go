package object

import "slices"

// The tags of a restored object are unconfirmed, because its copy may lack their last edit. It records that as an alternative
// tag set with the empty name, which no request can state. So the mark follows a copy of the tags, and ends with their next edit.

// unconfirmedTagSet is the alternative that stands for any tag set.
var unconfirmedTagSet = []Pair{{}}

// MarkUnconfirmed makes the tags unknown to a policy until they are replaced. It needs release.VersionRecoveryRules.
func (t *Tags) MarkUnconfirmed() { t.AddAlternatives(Tags{Values: unconfirmedTagSet}) }

// IsUnconfirmedTagSet reports whether values is the element of Tags.Alternatives that MarkUnconfirmed adds.
func IsUnconfirmedTagSet(values []Pair) bool { return slices.Equal(values, unconfirmedTagSet) }

// GetStatedTags returns the tags for which a copy of values, an element of Tags.Alternatives, needs permission.
func GetStatedTags(values []Pair) []Pair {
	if IsUnconfirmedTagSet(values) {
		return nil
	}
	return values
}
