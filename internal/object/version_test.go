package object

import "testing"

func TestGetPreviousCrossesEpochs(t *testing.T) {
	for version, expected := range map[Version]Version{
		{3, 7}: {3, 6},
		{3, 1}: {3, 0},
		{3, 0}: Epoch(2).GetEndVersion(),
		{0, 0}: {0, 0},
	} {
		if actual := version.GetPrevious(); actual != expected {
			t.Errorf("%v.GetPrevious() = %v, expected %v", version, actual, expected)
		}
	}
}

func FuzzParseVersion(f *testing.F) {
	for _, seed := range []string{"1.2", "4294967295.18446744073709551615", "4294967296.1", "1", ".", "-1.2"} {
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, text string) {
		version, err := ParseVersion(text)
		if err != nil {
			return
		}
		if reparsed, err := ParseVersion(version.String()); err != nil || reparsed != version {
			t.Fatalf("ParseVersion(%q) = %v, which reparses as %v, %v", text, version, reparsed, err)
		}
	})
}
