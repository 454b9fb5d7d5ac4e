package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore editTargets

// editTargets finds the versions of a unit that must wait, because a key edit would reach them in place of a version that lacks its body.
// Every other version merges, or an edited key that changes faster than it ships would never ship.
type editTargets struct {
	edits   []object.Version // Of the stored and the offered key edits, without snapshots.
	missing []*object.Record
	// uploads are stored named versions other than self-copies. No edit after one of them reaches a version beneath it.
	uploads []*object.Record
}

// loadEditTargets needs the effects of evaluateOffers.
func (p *unitPlan) loadEditTargets(s *Shard, source cursorSource) (targets editTargets, err error) {
	var stored keyEdits
	isUnsettled, err := source.isUnsettled(p.offers[0].Key)
	if isUnsettled || (err == nil && !source.state.hasSummaries()) { // Replicas before release.VersionSettledKeys always scan.
		stored, _, err = source.listKeyEdits(p.offers[0].Key.GetObjectKey())
	}
	for _, edit := range stored {
		targets.edits = append(targets.edits, edit.Version)
	}
	addUpload := func(record *object.Record) {
		if record.HasContent() && record.Content.Source == nil {
			targets.uploads = append(targets.uploads, record)
		}
	}
	for index := range p.offers {
		key := p.offers[index].Key
		switch edit, isKeyEdit := key.ParseKeyEdit(); {
		case isKeyEdit:
			if edit.Flags&object.KeyEditIsSnapshot == 0 {
				targets.edits = append(targets.edits, edit.Version)
			}
		case p.effects[index].Outcome == OutcomeNeedContent:
			targets.missing = append(targets.missing, &p.merged[index])
		case key.IsVersion() && !p.changesContent(index):
			addUpload(&p.merged[index])
		}
	}
	slices.SortFunc(targets.edits, object.Version.Compare)
	if err == nil && len(targets.edits) > 0 && len(targets.missing) > 0 { // Otherwise no version waits, whatever the uploads.
		var unoffered object.Record
		unoffered, err = p.findHighestUnoffered(s, source, new(object.Record))
		addUpload(&unoffered)
	}
	return targets, err
}

// wouldReplaceMissingTarget reports whether an edit follows a missing version above record, and precedes every stored upload above it.
func (t *editTargets) wouldReplaceMissingTarget(record *object.Record) bool {
	first, _ := slices.BinarySearchFunc(t.edits, findEarliestVersionAbove(t.missing, record), object.Version.Compare)
	return first < len(t.edits) && findEarliestVersionAbove(t.uploads, record).After(t.edits[first])
}

// findLastReachingEdit returns the last edit that precedes every stored upload above record. wouldReplaceMissingTarget must hold for record.
func (t *editTargets) findLastReachingEdit(record *object.Record) object.Version {
	end, _ := slices.BinarySearchFunc(t.edits, findEarliestVersionAbove(t.uploads, record), object.Version.Compare)
	return t.edits[end-1]
}

// findEarliestVersionAbove returns object.HighestVersion if none of candidates is above record.
func findEarliestVersionAbove(candidates []*object.Record, record *object.Record) object.Version {
	earliest := object.HighestVersion
	for _, candidate := range candidates {
		if isAbove(candidate, record) {
			earliest = object.MinVersion(earliest, candidate.Content.Version)
		}
	}
	return earliest
}
