package importer

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	maxAttemptCount = 6
	firstRetryDelay = 50 * time.Millisecond
	// maxDateLead bounds how far the source's dates may be ahead, because a shard dates later writes after them.
	maxDateLead = 15 * time.Minute
)

var errDraining = errors.New("the key's versions have not all drained")

// Outcome is the state of a source's key in this deployment.
type Outcome string

// The outcomes.
const (
	OutcomeImported  Outcome = "imported"  // It has exactly the source's versions.
	OutcomeChanged   Outcome = "changed"   // A user has changed it after its import.
	OutcomeSkipped   Outcome = "skipped"   // A user's write or delete has precluded or replaced its import.
	OutcomeFailed    Outcome = "failed"    // It cannot be read or represented, and nothing of it is stored.
	OutcomeDifferent Outcome = "different" // Its imported versions are not those that the source lists now.

	outcomeAbsent Outcome = "absent" // The source does not have it. No report shows it.
)

// KeyReport is the result of comparing one key of the source.
type KeyReport struct {
	Key      string          `json:"key"`
	Outcome  Outcome         `json:"outcome"`
	Reason   string          `json:"reason,omitempty"`
	Versions []VersionReport `json:"versions"` // Newest first.
}

// VersionReport pairs the IDs of one version. VersionID is empty if this deployment does not have it.
type VersionReport struct {
	SourceVersionID string `json:"source_version_id"`
	VersionID       string `json:"version_id,omitempty"`
}

// IsFailure reports whether the key is missing or differs from the source.
func (r *KeyReport) IsFailure() bool {
	return r.Outcome == OutcomeFailed || r.Outcome == OutcomeDifferent
}

// retryWithBackoff calls attempt up to maxAttemptCount times, until it succeeds or fails in a way that this node cannot overcome.
func retryWithBackoff(ctx context.Context, attempt func() error) error {
	for count := 1; ; count++ {
		err := attempt()
		if err == nil || errors.Is(err, errUnsupported) || errors.Is(err, gateway.ErrNotPrimary) ||
			errors.Is(err, gateway.ErrImportClosed) || count == maxAttemptCount {
			return err
		}
		delay := firstRetryDelay << count
		if wait.Sleep(ctx, delay/2+rand.N(delay/2)) != nil {
			return err
		}
	}
}

// retryWhileUnavailable is retryWithBackoff for one request, so that a throttled one does not discard the downloads of its key.
func retryWhileUnavailable(ctx context.Context, request func() error) (err error) {
	_ = retryWithBackoff(ctx, func() error { // err has the result.
		if err = request(); errors.Is(err, errSourceUnavailable) {
			return err
		}
		return nil
	})
	return err
}

// job is what the work on one import needs.
type job struct {
	*Service
	source *source
	bucket gateway.Bucket
	class  scheduler.Class // Of its commits.
}

// reconcileKey imports key unless it has a record, and compares it otherwise. An error says nothing about the key, so the caller repeats the call later.
// The report has no version IDs if this call has imported the key.
func (j *job) reconcileKey(ctx context.Context, key *sourceKey) (report KeyReport, err error) {
	err = retryWithBackoff(ctx, func() (err error) {
		report, err = j.attemptKey(ctx, key)
		return err
	})
	if ctx.Err() == nil && (errors.Is(err, errUnsupported) || errors.Is(err, errSourceFailed) || errors.Is(err, errSourceInconsistent) || errors.Is(err, gateway.ErrETagMismatch)) {
		report = compareKey(j.bucket, key, &shard.ImportState{})
		report.Outcome, report.Reason, err = OutcomeFailed, err.Error(), nil
	}
	return report, err
}

func (j *job) attemptKey(ctx context.Context, key *sourceKey) (report KeyReport, err error) {
	if len(key.Name) > s3.MaxKeyLength || !utf8.ValidString(key.Name) {
		return report, fmt.Errorf("%w: the key is not at most %d bytes of UTF-8", errUnsupported, s3.MaxKeyLength)
	}
	if err := j.source.resolveHistory(ctx, key); err != nil {
		return report, err
	} else if len(key.Versions) == 0 { // ListObjectsV2 has named a key that does not exist.
		return KeyReport{Key: key.Name, Outcome: outcomeAbsent, Versions: []VersionReport{}}, nil
	}
	isDraining := j.options.Control.GetConfiguration().HasUndrainedEpoch()
	keyImport, err := j.options.Gateway.BeginImport(ctx, j.bucket, key.Name)
	if err != nil {
		return report, err
	}
	defer func() { keyImport.Close(ctx, err) }()
	if keyImport.State.HasRecord {
		if report = compareKey(j.bucket, key, &keyImport.State); report.IsFailure() && isDraining {
			return report, errDraining
		} else if report.IsFailure() {
			return j.compareListedAlone(ctx, report, &keyImport.State)
		}
		return report, nil
	}
	if len(key.Versions) > shard.MaxImportedVersionCount {
		return report, fmt.Errorf("%w: the key has more than %d versions", errUnsupported, shard.MaxImportedVersionCount)
	}
	if j.bucket.IsVersioned() {
		if err := j.source.checkCurrentVersion(ctx, key); err != nil {
			return report, err
		}
	}
	for _, version := range slices.Backward(key.Versions) {
		if err := j.addVersion(ctx, keyImport, key.Name, version); err != nil {
			return report, fmt.Errorf("version %s: %w", version.ID, err)
		}
	}
	// After ErrPreconditionFailed, the next attempt finds the record.
	return KeyReport{Key: key.Name, Outcome: OutcomeImported}, keyImport.Commit(scheduler.WithClass(ctx, j.class))
}

// compareListedAlone repeats the comparison that gave report with a listing of that key alone, because a page of the bucket may have omitted some of its versions.
func (j *job) compareListedAlone(ctx context.Context, report KeyReport, state *shard.ImportState) (KeyReport, error) {
	key, err := j.source.findKey(ctx, report.Key)
	if err != nil || len(key.Versions) <= len(report.Versions) {
		return report, err
	}
	err = j.source.resolveHistory(ctx, &key)
	return compareKey(j.bucket, &key, state), err
}

func (j *job) addVersion(ctx context.Context, keyImport *gateway.KeyImport, name string, version sourceVersion) error {
	switch {
	case version.getFlags() != 0 && !j.bucket.IsVersioned():
		return fmt.Errorf("%w: bucket %q has no versioning", errUnsupported, j.bucket.Name)
	case version.ModifiedAt <= 0 || version.ModifiedAt > j.options.Now().Add(maxDateLead).UnixMilli():
		return fmt.Errorf("%w: its date %s is before 1970 or in the future", errUnsupported, time.UnixMilli(version.ModifiedAt).UTC())
	}
	described, err := (&versionReader{source: j.source, bucket: j.bucket, name: name, version: version}).describeVersion(ctx)
	if err != nil {
		return err
	}
	if err = keyImport.AddVersion(ctx, described); errors.Is(err, gateway.ErrBodyTooLarge) || errors.Is(err, gateway.ErrImportTooLarge) {
		return fmt.Errorf("%w: %w", errUnsupported, err)
	}
	return err
}

// compareKey matches the imported versions of state with those of key, by order, kind, ETag, size and date.
func compareKey(bucket gateway.Bucket, key *sourceKey, state *shard.ImportState) KeyReport {
	report, unmatched := KeyReport{Key: key.Name, Outcome: OutcomeImported}, state.Versions
	for _, version := range key.Versions {
		pair := VersionReport{SourceVersionID: version.ID}
		if last := len(unmatched) - 1; last >= 0 && version.isImportedAs(&unmatched[last]) {
			pair.VersionID, unmatched = bucket.FormatVersionID(key.Name, unmatched[last].Info.GetID()), unmatched[:last]
		}
		report.Versions = append(report.Versions, pair)
	}
	switch {
	case len(unmatched) == 0 && lacksUnremovedVersions(key, state):
		report.Outcome = OutcomeDifferent
		report.Reason = fmt.Sprintf("%d of the source's %d versions are here, and users have not removed all of the others", len(state.Versions), len(key.Versions))
	case len(state.Versions) == 0:
		report.Outcome = OutcomeSkipped
	case len(unmatched) > 0 || (len(state.Versions) < len(key.Versions) && !state.MayLackVersions):
		report.Outcome = OutcomeDifferent
		report.Reason = fmt.Sprintf("%d of the source's %d versions match the %d imported ones", len(state.Versions)-len(unmatched), len(key.Versions), len(state.Versions))
	case state.HasUserChange:
		report.Outcome = OutcomeChanged
	}
	return report
}

// lacksUnremovedVersions reports whether key has been imported, and one of its versions is neither in state nor removed by a user.
func lacksUnremovedVersions(key *sourceKey, state *shard.ImportState) bool {
	removals := state.Removals
	if removals == nil || len(state.Versions) == len(key.Versions) || (len(state.Versions) == 0 && !removals.HasImported) {
		return false
	}
	anchor, stored, isRemoved := removals.Imported, map[object.Version]*shard.ImportedVersion{}, map[object.Version]bool{}
	for index := range state.Versions {
		anchor = state.Versions[index].Info.Version
		stored[anchor] = &state.Versions[index]
	}
	for _, version := range removals.Versions {
		isRemoved[version] = true
	}
	// Each position of anchor among the source's versions gives all of them a sequence number.
	for anchorIndex := range key.Versions {
		accountedCount, storedCount := 0, 0
		for index := range key.Versions {
			version := &key.Versions[index]
			expected := object.Version{Epoch: anchor.Epoch, Sequence: anchor.Sequence + uint64(anchorIndex) - uint64(index)}
			if imported := stored[expected]; imported != nil && version.isImportedAs(imported) {
				storedCount++
			} else if !isRemoved[expected] && (version.ID != nullVersionID || !removals.ReplacesNull) {
				break
			}
			accountedCount++
		}
		if accountedCount == len(key.Versions) && storedCount == len(stored) {
			return false
		}
	}
	return true
}

func (v *sourceVersion) isImportedAs(imported *shard.ImportedVersion) bool {
	return v.getFlags() == imported.Info.Flags && (imported.ModifiedAt == 0 || imported.ModifiedAt == v.ModifiedAt) &&
		(v.IsDeleteMarker || (v.ETag == imported.ETag && v.Size == imported.Size))
}
