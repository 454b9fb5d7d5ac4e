//go:build interop

package interop

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const albumPrefix, coverKey = replicatedPrefix, "cover"

// versioningClient is the work of one S3 client in a versioned bucket.
type versioningClient struct {
	client
	enableVersioning func(*session)
	uploadFile       func(s *session, path, key string)
	deleteAlbum      func(*session)
	undeleteAlbum    func(*session)
	countCovers      func(*session) int // The versions of coverKey.
	deleteVersions   func(*session)     // Nil if deleteBucket does that.
}

// deleteListedVersions deletes the entries of ListObjectVersions that a JMESPath expression selects.
func (s *session) deleteListedVersions(selection string) {
	objects := s.runAWS("s3api", "list-object-versions", "--bucket", s.bucket, "--page-size", "4", "--query", "{Objects: "+selection+".{Key: Key, VersionId: VersionId}}")
	s.runAWS("s3api", "delete-objects", "--bucket", s.bucket, "--delete", objects)
}

var versioningClients = map[string]versioningClient{
	"aws-cli": {
		client: awsCLI,
		enableVersioning: func(s *session) {
			s.runAWS("s3api", "put-bucket-versioning", "--bucket", s.bucket, "--versioning-configuration", "Status=Enabled")
		},
		uploadFile:    func(s *session, path, key string) { s.runAWS("s3", "cp", path, s.getURL(key)) },
		deleteAlbum:   func(s *session) { s.runAWS("s3", "rm", "--recursive", s.getURL(albumPrefix)) },
		undeleteAlbum: func(s *session) { s.deleteListedVersions("DeleteMarkers[?IsLatest]") },
		countCovers: func(s *session) int {
			return strings.Count(s.runAWS("s3api", "list-object-versions", "--bucket", s.bucket, "--prefix", coverKey), `"VersionId"`)
		},
		deleteVersions: func(s *session) { s.deleteListedVersions("Versions[]") },
	},
	"rclone": {
		client:           rclone,
		enableVersioning: func(s *session) { s.runRclone("backend", "versioning", s.getURL(), "Enabled") },
		uploadFile:       func(s *session, path, key string) { s.runRclone("copyto", "--ignore-times", path, s.getURL(key)) },
		deleteAlbum: func(s *session) {
			s.requireNoError(os.WriteFile(filepath.Join(s.home, "time"), []byte(time.Now().Format(time.RFC3339Nano)), 0o600))
			time.Sleep(time.Second) // A listing has dates in whole seconds.
			s.runRclone("delete", s.getURL(albumPrefix))
		},
		undeleteAlbum: func(s *session) {
			deletedAt, err := os.ReadFile(filepath.Join(s.home, "time"))
			s.requireNoError(err)
			s.runRclone("copy", fmt.Sprintf("s3,version_at=%q:%s/%s", deletedAt, s.bucket, albumPrefix), s.getURL(albumPrefix))
		},
		countCovers: func(s *session) int { return strings.Count(s.runRclone("lsf", "--s3-versions", s.getURL()), coverKey) },
	},
	"mc": {
		client:           mc,
		enableVersioning: func(s *session) { s.runMC("version", "enable", s.getURL()) },
		uploadFile:       func(s *session, path, key string) { s.runMC("cp", path, s.getURL(key)) },
		deleteAlbum:      func(s *session) { s.runMC("rm", "--recursive", "--force", s.getURL(albumPrefix)) },
		undeleteAlbum:    func(s *session) { s.runMC("undo", "--recursive", "--force", s.getURL(albumPrefix)) },
		countCovers:      func(s *session) int { return strings.Count(s.runMC("ls", "--versions", s.getURL(coverKey)), coverKey) },
	},
}

// Each client overwrites a key in every state of the deployment, and undoes on the new
// primary a recursive delete that the old one had replicated.
func TestVersionedBucketsAcrossFailoverAndDrain(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, devcluster.Options{ManualFailover: true}), t.TempDir()
	for _, prefix := range []string{replicatedPrefix, unshippedPrefix, promotedPrefix} {
		createTree(t, filepath.Join(directory, prefix))
	}
	runPhase := func(phase string, work func(*session, versioningClient)) {
		cluster.WaitUntilRoutedTo(cluster.GetEndpoint(), cluster.GetStatus().Primary)
		t.Run(phase, func(t *testing.T) {
			for name, client := range versioningClients {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					work(newSession(t, cluster, cluster.GetEndpoint(), directory, name), client)
				})
			}
			s := newSession(t, cluster, cluster.GetEndpoint(), directory, "boto3")
			s.runProgram(nil, "python3", filepath.Join("testdata", "boto3_versioning.py"), s.bucket, phase)
		})
	}
	checkAlbum := func(s *session, c versioningClient) {
		output := s.t.TempDir()
		c.downloadTree(s, albumPrefix, output)
		compareTrees(s.t, s.getTreePath(replicatedPrefix), output)
	}
	runPhase("replicate", func(s *session, c versioningClient) {
		c.createBucket(s)
		c.enableVersioning(s)
		c.uploadTree(s, s.getTreePath(replicatedPrefix), albumPrefix)
		c.uploadFile(s, s.getTreePath(replicatedPrefix, smallFile), coverKey)
		c.deleteAlbum(s)
		if listing := s.runRclone("lsf", s.getURL()); listing != coverKey+"\n" {
			s.t.Fatalf("after the recursive delete, the bucket lists %q", listing)
		}
	})
	cluster.WaitUntilDrained()
	cluster.CutLink()
	runPhase("change_old_primary", func(s *session, c versioningClient) {
		c.uploadFile(s, s.getTreePath(unshippedPrefix, largeFile), coverKey)
	})
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	runPhase("change_new_primary", func(s *session, c versioningClient) {
		c.uploadFile(s, s.getTreePath(promotedPrefix, smallFile), coverKey)
		c.undeleteAlbum(s)
		checkAlbum(s, c)
	})
	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	cluster.WaitUntilDrained()
	cluster.RunCommand("compact")
	cluster.RunCommand("verify", "--bodies")
	runPhase("check_result", func(s *session, c versioningClient) {
		checkAlbum(s, c)
		s.expectDownload(s.runRclone("link", "--expire", "1h", s.getURL(coverKey)))
		if count := c.countCovers(s); count != 3 {
			s.t.Errorf("%s has %d versions, expected 3", coverKey, count)
		}
		drained := strings.Fields(s.runProgram(nil, testcluster.GetBinary(s.t), "drain-report", "1", "--list", "--prefix", s.bucket+"/"))
		if len(drained) != 6 || drained[0] != "applied" || drained[1] != "put" || drained[4] != s.bucket+"/"+coverKey {
			s.t.Fatalf("drain-report lists %q, expected one applied version of %s", drained, coverKey)
		}
		s.expectSubstring(s.runProgram(nil, testcluster.GetBinary(s.t), "inspect", s.bucket, coverKey, "--version-id", drained[5]), fmt.Sprint(fileSizes[largeFile], " bytes"))
		if c.deleteVersions != nil {
			c.deleteVersions(s)
		}
		c.deleteBucket(s)
	})
}
