//go:build interop

// Package interop runs S3 clients with their default settings through a
// failover and a drain. aws, python3 with boto3, rclone, s3cmd, mc, restic, node,
// nginx and haproxy must be on PATH, and the AWS SDK for JavaScript on NODE_PATH.
package interop

import (
	"path/filepath"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// client is the work of one S3 client in a session. Each function fails the session's test on an error.
type client struct {
	createBucket func(*session)
	uploadTree   func(s *session, directory, prefix string)
	downloadTree func(s *session, prefix, directory string)
	// useFeatures runs the client's other commands on the tree under promotedPrefix.
	useFeatures  func(*session)
	deleteBucket func(*session) // Nil if the client cannot.
}

var clients = map[string]client{
	"aws-cli": awsCLI, "boto3": boto3, "rclone": rclone, "s3cmd": s3cmd, "mc": mc, "restic": restic, "minio-go": minioGo,
	"javascript": javaScriptSDK,
}

// Each tree is named after the state of the deployment when it is uploaded.
const (
	replicatedPrefix = "replicated"
	unshippedPrefix  = "unshipped"
	promotedPrefix   = "promoted"
)

// The subtests run one at a time, because each stores 3.5 GB.
func TestClients(t *testing.T) {
	t.Parallel()
	t.Run("HTTP", func(t *testing.T) { runClients(t, false, (*testcluster.Cluster).GetEndpoint) })
	t.Run("HTTPS", func(t *testing.T) { runClients(t, true, (*testcluster.Cluster).GetEndpoint) })
	t.Run("HAProxy", func(t *testing.T) { runClients(t, true, (*testcluster.Cluster).StartHAProxy) })
}

func runClients(t *testing.T, usesHTTPS bool, getEndpoint func(*testcluster.Cluster) string) {
	cluster := testcluster.Start(t, devcluster.Options{HTTPS: usesHTTPS, ManualFailover: true})
	endpoint := getEndpoint(cluster)
	cluster.WaitUntilRoutedTo(endpoint, topology.ClusterA)
	directory := t.TempDir()
	prefixes := []string{replicatedPrefix, unshippedPrefix, promotedPrefix}
	for _, prefix := range prefixes {
		createTree(t, filepath.Join(directory, prefix))
	}
	runPhase := func(phase string, work func(*session, client)) {
		t.Run(phase, func(t *testing.T) {
			for name, client := range clients {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					work(newSession(t, cluster, endpoint, directory, name), client)
				})
			}
		})
	}

	runPhase("BeforeCut", func(s *session, c client) {
		c.createBucket(s)
		c.uploadTree(s, s.getTreePath(replicatedPrefix), replicatedPrefix)
	})
	cluster.WaitUntilDrained()

	cluster.CutLink()
	runPhase("DuringCut", func(s *session, c client) { c.uploadTree(s, s.getTreePath(unshippedPrefix), unshippedPrefix) })
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	runPhase("AfterFailover", func(s *session, c client) {
		c.uploadTree(s, s.getTreePath(promotedPrefix), promotedPrefix)
		c.useFeatures(s)
	})

	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
	runPhase("AfterDrain", func(s *session, c client) {
		for _, prefix := range prefixes {
			output := s.t.TempDir()
			c.downloadTree(s, prefix, output)
			compareTrees(s.t, s.getTreePath(prefix), output)
		}
		if c.deleteBucket != nil {
			c.deleteBucket(s)
			if exists, err := cluster.NewClient(s.endpoint).BucketExists(s.t.Context(), s.bucket); exists || err != nil {
				s.t.Errorf("after its deletion, BucketExists(%s) returned %t and error %v", s.bucket, exists, err)
			}
		}
	})
}
