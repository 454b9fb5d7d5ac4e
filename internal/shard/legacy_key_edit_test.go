package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestLegacyKeyEditCommutesWithANullDeleteMarker(t *testing.T) {
	var upload, marker, edit object.Record
	upload.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 1})
	marker.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 2})
	marker.Content.Flags = object.ContentIsDeleteMarker
	edit.SetVersions(object.TagsRegister, object.Version{Epoch: 3, Sequence: 1})
	editedFirst := object.Merge(applyLegacyKeyEdit(upload, object.Version{}, edit), marker)
	replacedFirst := applyLegacyKeyEdit(object.Merge(upload, marker), object.Version{}, edit)
	if editedFirst.GetVersions() != replacedFirst.GetVersions() {
		t.Errorf("the two orders give the versions %v and %v, expected the same", editedFirst.GetVersions(), replacedFirst.GetVersions())
	}
}
