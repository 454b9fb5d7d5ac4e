package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// FindUndoSource returns the content that undoes the removal of an object, or nil if there is nothing to undo. held is what
// ListHeld has returned for key in both clusters, and lastEpoch the highest hold epoch. A source that is not in held is a live version.
//
// The source is the newest content, held or live, above which there are only held delete markers. An object with current
// content has none. Neither has one that was deleted before the hold period, or that had no content before the failover.
func (s *Shard) FindUndoSource(key object.Key, held []object.VersionInfo, lastEpoch object.Epoch) (*object.VersionInfo, error) {
	source, release, err := s.openSnapshot()
	if err != nil {
		return nil, err
	}
	defer release()
	var current, null recordRow
	if err := s.loadCurrentVersion(source, &current, key); err != nil || current.Record.HasContent() {
		return nil, err
	}
	purge, err := source.findPrefixVersion(key) // The peer may have yet to merge it.
	if err != nil {
		return nil, err
	}
	var imported []object.VersionInfo // An imported delete marker is from before the period, whenever it has drained.
	// endsSearch accepts a delete from before the period, and content from before the failover.
	endsSearch := func(version object.VersionInfo) bool {
		if version.Flags.IsDeleteMarker() {
			return !slices.Contains(held, version) || slices.Contains(imported, version)
		}
		return version.GetOrigin().Epoch <= lastEpoch
	}
	history := slices.DeleteFunc(slices.Clone(held), func(version object.VersionInfo) bool {
		return version.Flags.IsDeleteMarker() || purge.After(version.GetOrigin())
	})
	addLiveVersion := func(record *object.Record) (continues bool) {
		version := record.Content.GetVersionInfo()
		if history = append(history, version); isDeleteMarker(record) && record.Content.Flags.IsImported() {
			imported = append(imported, version)
		}
		return !endsSearch(version)
	}
	if err := null.load(source.view, key); err != nil {
		return nil, err
	}
	if null.Record.IsVisible() {
		addLiveVersion(&null.Record)
	}
	err = s.scanNamedVersions(source, key, addLiveVersion)
	slices.SortFunc(history, func(x, y object.VersionInfo) int { return y.GetPosition().Compare(x.GetPosition()) })
	end := slices.IndexFunc(history, endsSearch)
	if err != nil || end < 0 || history[end].Flags.IsDeleteMarker() {
		return nil, err
	}
	return &history[slices.IndexFunc(history, func(version object.VersionInfo) bool { return !version.Flags.IsDeleteMarker() })], nil
}
