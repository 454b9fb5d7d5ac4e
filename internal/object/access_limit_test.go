package object

import (
	"slices"
	"strconv"
	"testing"
)

func TestIntersectionKeepsOnlyTheTagsOnWhichAllSetsAgree(t *testing.T) {
	first := AccessLimit{Tags: Tags{Values: []Pair{{"common", "1"}, {"changed", "1"}, {"Case", "1"}, {"undecided", "1"}}}}
	second := AccessLimit{Tags: Tags{
		Values:       []Pair{{"common", "1"}, {"changed", "2"}, {"Case", "1"}, {"case", "2"}, {"undecided", "1"}},
		Alternatives: [][]Pair{{{"common", "1"}, {"Case", "1"}, {"alternative", "1"}}},
	}}
	expectedNames := []string{"alternative", "case", "changed", "undecided"}
	common := first.Intersect(&second)
	for _, limit := range []AccessLimit{common, second.Intersect(&first), common.Intersect(&first), first.Intersect(&common), common.Intersect(&common)} {
		if limit.AreTagsUnknown || !slices.Equal(limit.UnknownTagNames, expectedNames) || !limit.Tags.HasSameValues(&Tags{Values: []Pair{{"common", "1"}}}) {
			t.Errorf("the intersection is %+v, expected the tag \"common\" and the unknown names %q", limit, expectedNames)
		}
	}
	if !common.Restricts(&AccessLimit{Tags: common.Tags}) {
		t.Error("a limit with unknown names does not restrict the same tags without them")
	}
}

func TestIntersectionOfManyTagNamesHasUnknownTags(t *testing.T) {
	var common AccessLimit
	for index := range maxUnknownTagNames + 2 {
		common = common.Intersect(&AccessLimit{Tags: Tags{Values: []Pair{{strconv.Itoa(index), "1"}}}})
		if isExpected := index >= maxUnknownTagNames; common.AreTagsUnknown != isExpected || len(common.UnknownTagNames) > maxUnknownTagNames {
			t.Fatalf("the intersection of %d names is %+v, expected AreTagsUnknown %t", index+1, common, isExpected)
		}
	}
}
