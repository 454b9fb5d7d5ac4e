package s3

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/conditional"
)

func TestNeededRangeCoversEveryPossibleResponse(t *testing.T) {
	const date = "Fri, 01 Jan 2027 00:00:00 GMT"
	record := &object.Record{Content: object.Content{Size: 100}}
	etag, whole := quoteETag(record.Content.GetETag()), conditional.Range{Offset: 0, Length: 100}
	for _, test := range []struct {
		rangeHeader, conditionName, conditionValue string
		expected                                   conditional.Range
	}{
		{"", "", "", whole},
		{"bytes=10-19", "", "", conditional.Range{Offset: 10, Length: 10}},
		{"bytes=-5", "if-none-match", `"other"`, conditional.Range{Offset: 95, Length: 5}},
		{"bytes=100-", "", "", conditional.Range{}},
		{"", "if-none-match", etag, conditional.Range{}},
		{"", "if-modified-since", date, whole},
		{"bytes=10-19", "if-range", etag, conditional.Range{Offset: 10, Length: 10}},
		{"bytes=10-19", "if-range", `"other"`, whole},
		{"bytes=10-19", "if-range", date, whole},
		{"bytes=10-19", "if-unmodified-since", date, whole},
	} {
		var r request
		r.Headers = r.Headers.Add("range", test.rangeHeader).Add(test.conditionName, test.conditionValue)
		if offset, length := r.selectNeededRange(record); (conditional.Range{Offset: offset, Length: length}) != test.expected {
			t.Errorf("%+v selects %d bytes at offset %d", test, length, offset)
		}
	}
}
