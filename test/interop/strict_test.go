//go:build interop

package interop

import (
	"os"
	"testing"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// The histories are those of TestUndoRepairsAResticRepository. restic starts during the outage, and repeats its refused reads until the drain.
func TestStrictResticRepositoryNeedsNoUndo(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, devcluster.Options{ManualFailover: true}), t.TempDir()
	cluster.RunCommand("settings", "--default-consistency", "strict")
	pruned := newSession(t, cluster, cluster.GetEndpoints(topology.ClusterA)[0], directory, "pruned")
	extended := newSession(t, cluster, cluster.GetEndpoints(topology.ClusterA)[0], directory, "extended")
	outages := map[*session]resticOutage{pruned: newPruneDuringOutage(), extended: newBackupAboveUnshippedPrune()}
	for s, outage := range outages {
		s.runRestic("init")
		createTree(t, s.getTreePath(replicatedPrefix))
		createTree(t, s.getTreePath(unshippedPrefix))
		outage.replicated(s)
	}
	cluster.WaitUntilDrained()
	cluster.CutLink()
	for s, outage := range outages {
		outage.unshipped(s)
	}
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	var commands errgroup.Group
	for s, arguments := range map[*session][]string{pruned: {"prune"}, extended: {"backup", "--tag", unshippedPrefix, extended.getTreePath(unshippedPrefix)}} {
		s.endpoint = cluster.GetEndpoints(topology.ClusterB)[0]
		commands.Go(func() error {
			_, err := s.tryRestic(arguments...)
			return err
		})
	}
	if _, err := pruned.tryProgram([]string{"AWS_MAX_ATTEMPTS=1"}, "aws", "s3", "ls", pruned.getURL()); err == nil {
		t.Error("a listing succeeded during the outage")
	}
	cluster.BootCluster(topology.ClusterA)
	cluster.HealLink()
	cluster.WaitUntilDrained()
	pruned.requireNoError(commands.Wait())

	for s := range outages {
		for _, prefix := range []string{replicatedPrefix, unshippedPrefix} {
			target := t.TempDir()
			restic.downloadTree(s, prefix, target) // It starts with "check --read-data".
			compareTrees(t, s.getTreePath(prefix), target)
		}
	}
}

func TestMCDownloadsNoStaleTreeFromAStrictBucket(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	s := newSession(t, cluster, cluster.GetEndpoints(topology.ClusterA)[0], t.TempDir(), "photos")
	mc.createBucket(s)
	s.expectSubstring(cluster.RunCommand("bucket", "set", s.bucket, "--consistency", "strict"), "strict")
	for _, command := range [][]string{{"bucket", "list"}, {"usage"}} {
		s.expectSubstring(cluster.RunCommand(command...), "strict")
	}
	tree := s.getTreePath(replicatedPrefix)
	createTree(t, tree)
	mc.uploadTree(s, tree, replicatedPrefix)
	cluster.WaitUntilDrained()
	cluster.CutLink()
	s.requireNoError(os.WriteFile(s.getTreePath(replicatedPrefix, smallFile), make([]byte, 2<<20), 0o600))
	s.runMC("cp", s.getTreePath(replicatedPrefix, smallFile), s.getURL(replicatedPrefix, smallFile))
	cluster.FailOver(topology.ClusterB)

	root, target := cluster.GetConfig().Root, t.TempDir()
	s.runMC("alias", "set", "--api", "S3v4", "store", cluster.GetEndpoints(topology.ClusterB)[0], root.AccessKey, root.SecretKey)
	if _, err := s.tryProgram([]string{"MC_UPDATE=off"}, "mc", "cp", "--recursive", "store/"+s.bucket+"/"+replicatedPrefix+"/", target); err == nil {
		t.Error("the download succeeded during the outage")
	}
	cluster.HealLink()
	cluster.WaitUntilDrained()
	mc.downloadTree(s, replicatedPrefix, target)
	compareTrees(t, tree, target)
}
