package disk

import "testing"

func TestHeadroomIsASmallerShareOfALargeDisk(t *testing.T) {
	for totalBytes, expected := range map[uint64]uint64{1000 << 20: 100 << 20, 100 << 30: 10 << 30, 250 << 30: 10 << 30, 20_000 << 30: 200 << 30} {
		if actual := GetHeadroomBytes(totalBytes); actual != expected {
			t.Errorf("GetHeadroomBytes(%d) = %d, expected %d", totalBytes, actual, expected)
		}
	}
}
