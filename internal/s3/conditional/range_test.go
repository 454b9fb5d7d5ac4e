package conditional

import "testing"

func TestParseRange(t *testing.T) {
	whole := Range{0, 10}
	for header, expected := range map[string]Range{
		"bytes=2-4": {2, 3}, "bytes=2-": {2, 8}, "bytes=-3": {7, 3}, "bytes=-30": whole, "bytes=9-99999999999999999999": {9, 1},
		"": whole, "bytes=4-2": whole, "bytes=0-1,3-4": whole, "items=1-2": whole, "bytes=-": whole,
		"bytes=10-": {}, "bytes=-0": {},
	} {
		if actual, _, err := ParseRange(header, 10); actual != expected || (err != nil) != (expected == Range{}) {
			t.Errorf("ParseRange(%q) = %+v with error %v, expected %+v", header, actual, err, expected)
		}
	}
}
