package feed

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

// The manual states both results in its description of last_modified.
func TestMovedDateIsReportedOnlyWithAnEdit(t *testing.T) {
	const movedTime = 5000
	key := object.Key{Bucket: 1, Name: "cat.jpg"}
	previous := object.Record{Content: object.Content{Version: object.Version{Epoch: 1, Sequence: 1}}}
	previous.Headers.ModifiedAt = 1000
	record := previous
	record.SetDate(object.Date{Time: movedTime, Epoch: 2})
	if entry, isChanged := DescribeEdit(key, &previous, &record); isChanged {
		t.Errorf("a moved date has the entry %+v, expected none", entry)
	}
	record.Tags.Version = object.Version{Epoch: 2, Sequence: 1}
	if entry, isChanged := DescribeEdit(key, &previous, &record); !isChanged || entry.LastModified != movedTime {
		t.Errorf("a tag edit has isChanged %v and LastModified %d, expected true and %d", isChanged, entry.LastModified, movedTime)
	}
}
