package shard

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
)

// This file checks that no version decreases, and recount.go that the counters match the rows. Only tests enable either.

// WithViolationHandler makes a new replica check each change of a record or of its state, and returns it.
// It passes every violated invariant to onViolation, and continues. A nil onViolation disables the checks.
// Production nodes leave them off, because they cost time in each write. Enable them in every test (journal/shard-invariants.md).
func (s *Shard) WithViolationHandler(onViolation func(error)) *Shard {
	s.onViolation = onViolation
	return s
}

func (s *Shard) reportViolation(format string, arguments ...any) {
	s.onViolation(fmt.Errorf("shard invariant violated: "+format, arguments...))
}

// checkStateChange compares the state that is about to be published with the previous one, also after a
// snapshot install. A restore and a rebuild may lower both versions, but they start a new replica.
func (s *Shard) checkStateChange() {
	previous := s.published.Load()
	if previous.Stable.After(s.state.Stable) {
		s.reportViolation("the stable version decreased from %v to %v", previous.Stable, s.state.Stable)
	}
	if previous.Version.After(s.state.Version) {
		s.reportViolation("the shard's version decreased from %v to %v", previous.Version, s.state.Version)
	}
}

// checkRowWrite compares value, if it is a record, with the one that it is about to replace at rowKey.
func (tx *transaction) checkRowWrite(rowKey []byte, value msgp.Marshaler) {
	next, isRecord := value.(*storedRecord)
	if !isRecord {
		return
	}
	var previous storedRecord
	found, err := getValue(tx.batch, rowKey, &previous)
	switch {
	case err != nil: // An unreadable row violates nothing. The command has read it too, and handles the error.
	case !found:
		tx.checkCreation(rowKey, &next.Record)
	case !tx.replacesRemoval(decodeRecordKey(rowKey), previous.Record, &next.Record):
		tx.checkRegisters(rowKey, previous.Record, next.Record)
	}
}

// replacesRemoval reports whether previous and next are both removals of one version, whose tombstone
// keeps the earliest. A prefix tombstone that awaits its sweep makes previous a removal too.
func (tx *transaction) replacesRemoval(key object.Key, previous object.Record, next *object.Record) bool {
	if !isRemoval(key, next) {
		return false
	}
	covering, err := tx.getView().findCoveringVersion(key)
	applyCoveringVersion(&previous, covering)
	return err != nil || isRemoval(key, &previous)
}

// checkCreation reports content that is not above the tombstone that a missing record stands for, unless an operator's repair brings it back.
func (tx *transaction) checkCreation(rowKey []byte, record *object.Record) {
	merge, isMerge := tx.command.(*Merge)
	isRepair := isMerge && merge.RestoreMissing
	if !isRepair && record.IsVisible() && !record.Content.Version.After(tx.state.Stable) {
		tx.reportViolation("row %q was created with content %v, which is not above the stable version %v", rowKey, record.Content.Version, tx.state.Stable)
	}
}

// checkRegisters reports each register whose version is lower in next than in previous. It ignores derived
// edits, whose target is not final, and bound edits if the content changes, which reverts them.
func (s *Shard) checkRegisters(rowKey []byte, previous, next object.Record) {
	previous.RemoveDerivedEdits()
	next.RemoveDerivedEdits()
	compareVersions := func(kind string, previous, next object.Record) {
		nextVersions := next.GetVersions()
		for index, version := range previous.GetVersions() {
			if version.After(nextVersions[index]) {
				s.reportViolation("the %s %s register of row %q decreased from %v to %v", kind, object.RegisterNames[index], rowKey, version, nextVersions[index])
			}
		}
	}
	compareVersions("unbound", previous.WithoutBoundEdits(), next.WithoutBoundEdits())
	if previous.Unbound != nil && previous.Content.Version == next.Content.Version {
		compareVersions("bound", previous, next)
	}
}

// checkRemoval reports the removal of row unless the tombstone that replaces a missing record is at or above all its
// registers. A part is exempt, because the tombstone of its upload covers it.
func (tx *transaction) checkRemoval(row *recordRow) {
	isStableTombstone := !row.Record.IsVisible() && !row.Record.GetLatestVersion().After(tx.state.Stable)
	if !isStableTombstone && row.key.GetNamespace() != object.NamespaceParts {
		tx.reportViolation("row %q with versions %v was removed, but is not a tombstone at or below the stable version %v", row.rowKey, row.Record.GetVersions(), tx.state.Stable)
	}
}
