package lifecycle

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestFilterMustMatchEveryTagSet(t *testing.T) {
	temporary, other := object.Pair{Name: "class", Value: "temporary"}, object.Pair{Name: "album", Value: "cats"}
	rules := Rules{{IsEnabled: true, Days: 1, Filter: Filter{Tags: []object.Pair{temporary}}}}
	for _, test := range []struct {
		tags     object.Tags
		expected bool
	}{
		{object.Tags{Values: []object.Pair{temporary}, Alternatives: [][]object.Pair{{other, temporary}}}, true},
		{object.Tags{Values: []object.Pair{temporary}, Alternatives: [][]object.Pair{{other}}}, false},
		{object.Tags{Values: []object.Pair{other}, Alternatives: [][]object.Pair{{temporary}}}, false},
	} {
		if isDue := rules.FindCurrentExpiry("cat", &object.Record{Tags: test.tags}, 0).IsDue(3 * Day); isDue != test.expected {
			t.Errorf("with the tags %+v, IsDue returned %t, expected %t", test.tags, isDue, test.expected)
		}
	}
}
