package bench

import (
	"errors"
	"fmt"
	"testing"
)

func TestListingCheckRejectsMissingExtraAndUnorderedKeys(t *testing.T) {
	archive := Archive{AlbumCount: 3, AlbumSize: 2}
	planned := archive.planListing(ShapeAlbum, 1)
	for index, numbers := range [][]int{{2, 3}, {}, {2}, {3, 2}, {2, 2, 3}, {2, 3, 4}} {
		var body []byte
		for _, number := range numbers {
			body = fmt.Appendf(body, "<Contents><Key>%s</Key></Contents>", archive.formatKey(number))
		}
		if err := planned.checkResponse(body); errors.Is(err, errWrongListing) != (index > 0) {
			t.Errorf("the check of objects %v, where 2 and 3 are expected, returned %v", numbers, err)
		}
	}
}
