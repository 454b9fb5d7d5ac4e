package migration

import (
	"fmt"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// slowLinkRate, in bytes per second, ships a body of largeBodySize in over a minute.
const slowLinkRate, largeBodySize = 200_000, 16 << 20

// startVersionedFixture enables versioning on both buckets, and uploads each of bodies to key in the source.
func startVersionedFixture(t *testing.T, key string, bodies ...string) *fixture {
	t.Helper()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	f.RequireNoError(f.source.EnableVersioning(ctx, f.bucket))
	f.RequireNoError(f.clients[clusterA].EnableVersioning(ctx, f.bucket))
	for _, body := range bodies {
		f.RequireNoError(f.putObject(f.source, key, body, minio.PutObjectOptions{}))
	}
	return f
}

// writeOffPrimary erases the disks of cluster a, fails over, and writes off the backlog.
func (f *fixture) writeOffPrimary() {
	f.t.Helper()
	f.StopCluster(clusterA)
	for _, id := range f.ListNodes(clusterA) {
		f.RequireNoError(f.WipeNode(id))
	}
	f.FailOver(clusterB)
	f.SetLinkRate(0)
	f.RequireNoError(f.StartCluster(clusterA))
	f.WaitUntil("the shards of cluster a are restored", func() bool {
		_, err := f.TryCommand("shard", "restore", "a", "--all", "--write-off")
		return err == nil
	})
	f.WaitUntilDrained()
}

// The sender omits later content only for a key that follows an unshipped one in its shard, so each shard gets several keys.
func TestFailoverDuringAnImportServesNoNoncurrentVersionOfTheSource(t *testing.T) {
	t.Parallel()
	const importedKeyCount = 24
	replaced, current := strings.Repeat("r", 100_000), strings.Repeat("c", 4<<20)
	f := startVersionedFixture(t, "")
	for index := range importedKeyCount {
		for _, body := range []string{replaced, current} {
			f.RequireNoError(f.putObject(f.source, fmt.Sprint("video", index), body, minio.PutObjectOptions{}))
		}
	}
	f.SetLinkRate(10 * slowLinkRate)
	f.RequireNoError(f.startImport())
	var staleKey string
	f.WaitUntil("the standby lists a replaced version, or every key", func() bool {
		listedCount := 0
		for entry := range f.clients[clusterB].ListObjectsIter(t.Context(), f.bucket, minio.ListObjectsOptions{}) {
			f.RequireNoError(entry.Err)
			if listedCount++; entry.Size == int64(len(replaced)) {
				staleKey = entry.Key
			}
		}
		return staleKey != "" || listedCount == importedKeyCount
	})
	f.StopCluster(clusterA)
	f.FailOver(clusterB)

	if staleKey != "" && require.Value(f.readObject(f.clients[clusterB], staleKey, "")).body == replaced {
		t.Errorf("the new primary serves a version of key %q that was noncurrent before the import", staleKey)
	}
}

func TestWriteOffImportsAgainAKeyWhoseNoncurrentVersionWasRemoved(t *testing.T) {
	t.Parallel()
	current := strings.Repeat("c", largeBodySize)
	f, ctx := startVersionedFixture(t, "video", strings.Repeat("r", largeBodySize), current), t.Context()
	f.SetLinkRate(slowLinkRate)
	f.RequireNoError(f.startImport())
	f.RunCommand("import", "status", f.bucket, "--wait")
	noncurrentID := f.readReports()["video"].Versions[1].VersionID
	f.RequireNoError(f.clients[clusterA].RemoveObject(ctx, f.bucket, "video", minio.RemoveObjectOptions{VersionID: noncurrentID}))
	// The removal is offered before these uploads, which are small enough to ship.
	for index := range 16 {
		key := fmt.Sprint("later", index)
		f.RequireNoError(f.putObject(f.clients[clusterA], key, "", minio.PutObjectOptions{}))
	}
	f.WaitUntil("the standby has the later uploads", func() bool { return len(f.listHistories(f.clients[clusterB])) >= 16 })

	f.writeOffPrimary()
	f.RunCommand("import", "status", f.bucket, "--wait")

	report := f.readReports()["video"]
	if state := require.Value(f.readObject(f.clients[clusterB], "video", "")); state.body != current || report.IsFailure() {
		t.Errorf("the import has outcome %q and the object %v, expected the source's current version", report.Outcome, state)
	}
}

func TestWriteOffReportsImportedVersionsThatWereLostBeneathAnUpload(t *testing.T) {
	t.Parallel()
	f := startVersionedFixture(t, "video", strings.Repeat("c", largeBodySize))
	f.SetLinkRate(slowLinkRate)
	f.RequireNoError(f.startImport())
	f.RunCommand("import", "status", f.bucket, "--wait")
	f.RequireNoError(f.putObject(f.clients[clusterA], "video", "upload", minio.PutObjectOptions{}))
	f.WaitUntil("the standby has the upload", func() bool { return len(f.listHistories(f.clients[clusterB])) > 0 })
	f.writeOffPrimary()

	if report := f.readReports()["video"]; !report.IsFailure() && report.Versions[0].VersionID == "" {
		t.Errorf("the key has outcome %q, but lacks the version that was imported", report.Outcome)
	}
}

func TestUndoRestoresNoKeyThatWasDeletedBeforeItsImport(t *testing.T) {
	t.Parallel()
	f := startVersionedFixture(t, "photo", "deleted in the source")
	f.RequireNoError(f.deleteObject(f.source, "photo"))
	f.isListingBlocked.Store(true)
	f.RequireNoError(f.startImport())
	f.CutLink()
	f.isListingBlocked.Store(false)
	f.RunCommand("import", "status", f.bucket, "--wait")
	f.StopCluster(clusterA)
	f.FailOver(clusterB)
	f.HealLink()
	f.BootCluster(clusterA)
	f.WaitUntilDrained()
	if outcome := f.readReports()["photo"].Outcome; outcome != importer.OutcomeImported {
		t.Fatalf("the outcome is %q, expected %q", outcome, importer.OutcomeImported)
	}
	f.checkObject(clusterB, "photo", objectState{})
	f.RunCommand("drain", "undo", "1", "--prefix", f.bucket+"/")

	if state := require.Value(f.readObject(f.clients[clusterB], "photo", "")); state != (objectState{}) {
		t.Errorf("the undo has restored %v, which was deleted before the import", state)
	}
}

func TestUploadBeforeTheImportOfItsKeyKeepsTheVersionsOfTheSource(t *testing.T) {
	t.Parallel()
	f := startVersionedFixture(t, "photo", "source")
	f.isListingBlocked.Store(true)
	f.RequireNoError(f.startImport())
	f.RequireNoError(f.putObject(f.clients[clusterA], "photo", "upload", minio.PutObjectOptions{}))
	f.isListingBlocked.Store(false)
	f.RunCommand("import", "status", f.bucket, "--wait")

	var violation error
	if history := f.listHistories(f.clients[clusterA])["photo"]; len(history) != 2 {
		violation = fmt.Errorf("the key has the versions %v, expected the upload and that of the source", history)
	}
	knownbug.ExpectFailure(t, "K-8", violation)
}
