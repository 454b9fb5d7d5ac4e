//go:build interop

package interop

import (
	"bytes"
	"io"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// resticOutage damages the snapshot of unshippedPrefix. Its steps run on cluster a before
// the link is cut, on cluster a afterwards, and on cluster b after the failover.
type resticOutage struct {
	replicated, unshipped, stale func(*session)
}

func (s *session) backUpTree(prefix string) { restic.uploadTree(s, s.getTreePath(prefix), prefix) }

// takeObjects deletes the objects under prefixes, and returns their bodies by key.
func (s *session) takeObjects(prefixes ...string) map[string][]byte {
	client, bodies := s.cluster.NewClient(s.endpoint), map[string][]byte{}
	for _, prefix := range prefixes {
		for listed := range client.ListObjects(s.t.Context(), s.bucket, minio.ListObjectsOptions{Prefix: prefix}) {
			s.requireNoError(listed.Err)
			download, err := client.GetObject(s.t.Context(), s.bucket, listed.Key, minio.GetObjectOptions{})
			s.requireNoError(err)
			bodies[listed.Key], err = io.ReadAll(download)
			s.requireNoError(err)
			s.requireNoError(client.RemoveObject(s.t.Context(), s.bucket, listed.Key, minio.RemoveObjectOptions{}))
		}
	}
	return bodies
}

// newPruneDuringOutage ships the packs of a backup, but not its index and snapshot. A prune then takes the packs for unreferenced.
func newPruneDuringOutage() resticOutage {
	var references map[string][]byte
	return resticOutage{
		replicated: func(s *session) {
			s.backUpTree(unshippedPrefix)
			references = s.takeObjects("index/", "snapshots/")
			s.backUpTree(replicatedPrefix)
		},
		unshipped: func(s *session) {
			for key, body := range references {
				_, err := s.cluster.NewClient(s.endpoint).PutObject(s.t.Context(), s.bucket, key, bytes.NewReader(body), int64(len(body)), minio.PutObjectOptions{})
				s.requireNoError(err)
			}
		},
		stale: func(s *session) { s.runRestic("prune") },
	}
}

// newBackupAboveUnshippedPrune makes a backup reuse the packs that an unshipped prune has deleted.
func newBackupAboveUnshippedPrune() resticOutage {
	return resticOutage{
		replicated: func(s *session) {
			s.backUpTree(unshippedPrefix)
			s.backUpTree(replicatedPrefix)
		},
		unshipped: func(s *session) { s.runRestic("forget", "--group-by", "", "--keep-tag", replicatedPrefix, "--prune") },
		stale:     func(s *session) { s.backUpTree(unshippedPrefix) },
	}
}

func TestUndoRepairsAResticRepository(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, devcluster.Options{ManualFailover: true}), t.TempDir()
	outages := map[*session]resticOutage{}
	for name, outage := range map[string]resticOutage{
		"pruned": newPruneDuringOutage(), "pruned-versioned": newPruneDuringOutage(),
		"extended": newBackupAboveUnshippedPrune(), "extended-versioned": newBackupAboveUnshippedPrune(),
	} {
		s := newSession(t, cluster, cluster.GetEndpoints(topology.ClusterA)[0], directory, name)
		if s.runRestic("init"); strings.HasSuffix(name, "versioned") {
			s.requireNoError(cluster.NewClient(s.endpoint).EnableVersioning(t.Context(), s.bucket))
		}
		createTree(t, s.getTreePath(replicatedPrefix))
		createTree(t, s.getTreePath(unshippedPrefix))
		outage.replicated(s)
		outages[s] = outage
	}
	cluster.WaitUntilDrained()
	cluster.CutLink()
	for s, outage := range outages {
		outage.unshipped(s)
	}
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	for s, outage := range outages {
		s.endpoint = cluster.GetEndpoints(topology.ClusterB)[0]
		outage.stale(s)
	}
	cluster.BootCluster(topology.ClusterA)
	cluster.HealLink()
	cluster.WaitUntilDrained()

	report := cluster.RunCommand("drain-report", "1")
	for s := range outages {
		s.expectSubstring(report, s.bucket+" ")
		if _, err := s.tryRestic("check", "--read-data"); err == nil || !strings.Contains(err.Error(), "repository contains errors") {
			t.Fatalf("before the undo, the check of %s returned %v, expected errors in the repository", s.bucket, err)
		}
		s.expectSubstring(cluster.RunCommand("drain", "undo", "1", "--prefix", s.bucket+"/"), s.bucket+"/data/")
		s.runRestic("unlock")
		for _, prefix := range []string{replicatedPrefix, unshippedPrefix} {
			target := t.TempDir()
			restic.downloadTree(s, prefix, target) // It starts with "check --read-data".
			compareTrees(t, s.getTreePath(prefix), target)
		}
	}
}
