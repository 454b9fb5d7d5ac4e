package migration

import (
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestRestoredShardsKeepTheTombstonesOfAnImport(t *testing.T) {
	t.Parallel()
	f, ctx := startFixture(t, "archive", ""), t.Context()
	f.RequireNoError(f.source.MakeBucket(ctx, f.bucket, minio.MakeBucketOptions{}))
	f.putSourceKeys(minio.PutObjectOptions{}, "deleted", "untouched")
	f.isListingBlocked.Store(true)
	f.RequireNoError(f.startImport())
	f.RequireNoError(f.deleteObject(f.clients[clusterA], "deleted"))
	f.WaitUntil("the tombstone is stable", func() bool { return !f.hasQueuedTombstones() })

	f.StopCluster(clusterB)
	for _, node := range f.ListNodes(clusterB) {
		f.RequireNoError(f.WipeNode(node))
	}
	f.RequireNoError(f.StartCluster(clusterB))
	f.WaitUntil("the shards of b are restored", func() bool {
		_, err := f.TryCommand("shard", "restore", "b", "--all")
		if err == nil {
			_, err = f.TryCommand("switchover", "--to", "b")
		}
		return err == nil
	})
	f.isListingBlocked.Store(false)
	f.RunCommand("import", "status", f.bucket, "--wait")
	f.checkObject(clusterB, "deleted", objectState{})
	f.checkObject(clusterB, "untouched", require.Value(f.readObject(f.source, "untouched", "")))
}
