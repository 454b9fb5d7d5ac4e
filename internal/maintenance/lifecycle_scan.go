package maintenance

import (
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

// scanSliceLength is the number of versions that one call of findExpiries examines.
const scanSliceLength = 128

// bucketScan is the position of a scan for the expired versions of one bucket in one shard.
type bucketScan struct {
	bucket   *control.Bucket
	prefixes []string // Those that remain. The position is in the first.
	position scanPosition
	// undrainedKeys do not expire: that could supersede a change that has yet to ship.
	undrainedKeys control.UndrainedKeys
}

// scanPosition describes the versions of one object that a scan has examined.
type scanPosition struct {
	name           string
	examinedCount  int
	lastPosition   object.VersionID
	lastModified   int64
	loneMarker     []shard.Expiry // What to expire if the object has no further version.
	highestVersion object.Version
}

var currentVersioning = map[control.VersioningStatus]shard.Versioning{
	control.VersioningEnabled: shard.VersioningEnabled, control.VersioningSuspended: shard.VersioningSuspended,
}

func newBucketScan(bucket *control.Bucket, undrainedKeys control.UndrainedKeys) *bucketScan {
	scan := &bucketScan{bucket: bucket, undrainedKeys: undrainedKeys}
	if !undrainedKeys.IsWholeBucket {
		scan.prefixes = bucket.Lifecycle.ListPrefixes()
	}
	return scan
}

func (s *bucketScan) isOutdated(current *control.Bucket, undrainedKeys control.UndrainedKeys) bool {
	return s.bucket.LifecycleRevision != current.LifecycleRevision || s.bucket.VersioningRevision != current.VersioningRevision ||
		!s.undrainedKeys.Equal(undrainedKeys)
}

func (s *bucketScan) hasEnded() bool { return len(s.prefixes) == 0 }

// findExpiries advances the scan by one slice, and returns what is due at now.
func (s *bucketScan) findExpiries(replica *shard.Shard, now int64) (expiries []shard.Expiry, err error) {
	cursor, err := replica.NewVersionCursor(object.Key{Bucket: s.bucket.ID, Name: s.prefixes[0]})
	if err != nil {
		return nil, err
	}
	isValid := s.resumeCursor(cursor)
	for count := 0; ; count++ {
		if !isValid || cursor.IsLatest {
			expiries, s.position = append(expiries, s.position.loneMarker...), scanPosition{name: cursor.Key.Name}
		}
		if !isValid {
			s.prefixes, s.position = s.prefixes[1:], scanPosition{}
		}
		if !isValid || cursor.Record == nil || count == scanSliceLength {
			return expiries, cursor.Close()
		}
		expiries = append(expiries, s.examineVersion(cursor.Key, cursor.Record, now)...)
		isValid = cursor.Next()
	}
}

// resumeCursor moves to the first version that has not been examined.
func (s *bucketScan) resumeCursor(cursor *shard.VersionCursor) (isValid bool) {
	position := &s.position
	if !cursor.Seek(object.Key{Bucket: s.bucket.ID, Name: max(s.prefixes[0], position.name)}) {
		return false
	}
	isExamined := position.examinedCount > 0 && cursor.Key.Name == position.name && position.lastPosition.Compare(cursor.Record.GetPosition()) <= 0
	return !isExamined || cursor.SkipThrough(position.lastPosition)
}

// examineVersion returns the expiry of the next version of an object if that is due.
func (s *bucketScan) examineVersion(key object.Key, record *object.Record, now int64) []shard.Expiry {
	rules, newer := s.bucket.Lifecycle, s.position
	s.position = scanPosition{name: key.Name, examinedCount: newer.examinedCount + 1, lastPosition: record.GetPosition(), lastModified: record.GetLastModified()}
	s.position.highestVersion = object.MaxVersion(newer.highestVersion, record.Content.Version)
	makeRemoval := func(condition shard.Condition) []shard.Expiry {
		condition.IfVersions = new(record.GetVersions())
		return []shard.Expiry{{Key: key.MakeVersionKey(record.GetVersionID()), Versioning: shard.VersioningExact, Condition: condition}}
	}
	switch {
	case s.undrainedKeys.ContainsKey(key):
	case newer.examinedCount > 0:
		if expiry := rules.FindNoncurrentExpiry(key.Name, record, newer.lastModified, newer.examinedCount-1); expiry.IsDue(now) && record.Content.Lock.AllowsRemoval(now, false) {
			return makeRemoval(shard.Condition{IfNoncurrent: true, IfNewer: &shard.NewerVersions{Count: expiry.Rule.RetainedVersionCount + 1, Through: newer.highestVersion}})
		}
	case !record.HasContent():
		if rules.FindMarkerExpiry(key.Name, record).IsDue(now) {
			s.position.loneMarker = makeRemoval(shard.Condition{IfOnlyVersion: true})
		}
	case rules.FindCurrentExpiry(key.Name, record, record.GetLastModified()).IsDue(now):
		return []shard.Expiry{{Key: key, Versioning: currentVersioning[s.bucket.Versioning], Condition: shard.Condition{IfVersions: new(record.GetVersions())}}}
	}
	return nil
}
