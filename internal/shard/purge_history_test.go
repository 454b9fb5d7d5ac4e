package shard

import (
	"bytes"
	"fmt"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func findCollidingPrefix(prefix string) (colliding string) {
	getSlotKey := func(prefix string) []byte { return makePurgeSlotKey(hashPrefix(makeNamedKey(prefix).MakePrefixKey())) }
	for index := 0; !bytes.Equal(getSlotKey(colliding), getSlotKey(prefix)); index++ {
		colliding = fmt.Sprintf("user%d/", index)
	}
	return colliding
}

func TestPurgeHistoryRecognizesEvictedPrefix(t *testing.T) {
	colliding := findCollidingPrefix("ann/")
	link, versions := newTestLink(t), map[string]object.Version{}
	for _, prefix := range []string{"ann/", colliding} {
		versions[prefix] = link.a.purgePrefix(prefix).Version
		link.finishMaintenance()
	}
	for _, test := range []struct {
		name     string
		since    object.Version
		expected bool
	}{
		{"ann/photo", object.Version{}, true},
		{"ann/photo", versions["ann/"], false},
		{colliding + "photo", versions["ann/"], true},
		{colliding + "photo", versions[colliding], false},
		{"bob/photo", object.Version{}, false},
	} {
		if isPurged, err := mayBePurged(link.b.table.Load(), makeNamedKey(test.name), test.since); err != nil || isPurged != test.expected {
			t.Errorf("%q was purged since %v: %t (error %v), expected %t", test.name, test.since, isPurged, err, test.expected)
		}
	}
}
