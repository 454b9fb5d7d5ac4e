package notify

import (
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
)

func TestUploadHasTheEventsOfTheEditsThatItIncludes(t *testing.T) {
	earlier, content, later := object.Version{Epoch: 1, Sequence: 1}, object.Version{Epoch: 1, Sequence: 2}, object.Version{Epoch: 2, Sequence: 1}
	for versions, expected := range map[object.Versions][]notification.EventName{
		{content, content, content, content}: {notification.ObjectPut},
		{content, later, earlier, earlier}:   {notification.ObjectPut},
		{content, content, later, content}:   {notification.ObjectPut, notification.TagsPut},
		{content, content, later, later}:     {notification.ObjectPut, notification.TagsPut, notification.ACLPut},
	} {
		entry := feed.Entry{Kind: feed.KindPut, Content: object.VersionInfo{Version: content}, Versions: &versions, Tags: []object.Pair{{Name: "review"}}}
		if names := listEventNames(&entry); !slices.Equal(names, expected) {
			t.Errorf("an upload with the versions %v has the events %v, expected %v", versions, names, expected)
		}
	}
}

func TestSequencerOfAHeaderEditLiesBetweenThoseOfTwoContents(t *testing.T) {
	first, second, edit := object.Version{Epoch: 1, Sequence: 1}, object.Version{Epoch: 1, Sequence: 2}, object.Version{Epoch: 2, Sequence: 1}
	upload := feed.Entry{Content: object.VersionInfo{Version: first}}
	if actual, expected := formatSequencer(&upload), feed.FormatSequencer(upload.Content); actual != expected {
		t.Errorf("an upload has the sequencer %s, expected %s as in the feed", actual, expected)
	}
	edited := formatSequencer(&feed.Entry{Content: upload.Content, Versions: &object.Versions{first, edit, first, edit}})
	if lower, upper := formatSequencer(&upload), formatSequencer(&feed.Entry{Content: object.VersionInfo{Version: second}}); edited <= lower || edited >= upper {
		t.Errorf("a header edit has the sequencer %s, expected one between %s and %s of the upload that drains in later", edited, lower, upper)
	}
}
