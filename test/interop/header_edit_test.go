//go:build interop

package interop

import (
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// writeFile returns the path of a new file with content.
func (s *session) writeFile(content string) string {
	path := filepath.Join(s.t.TempDir(), "content")
	s.requireNoError(os.WriteFile(path, []byte(content), 0o600))
	return path
}

// expectRefusal requires that a client fails with the 503 of an unsettled key.
func (s *session) expectRefusal(program string, arguments ...string) {
	s.t.Helper()
	output := s.runProgram([]string{"MC_UPDATE=off"}, "sh", append([]string{"-c", `! "$@" 2>&1`, "sh", program}, arguments...)...)
	s.expectSubstring(output, "have not drained")
}

func TestHeaderEditsStayBeneathUnshippedChanges(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	runPhase := func(directory, phase string, work func(s *session, isVersioned bool)) {
		cluster.WaitUntilRoutedTo(cluster.GetEndpoint(), cluster.GetStatus().Primary)
		t.Run(phase, func(t *testing.T) {
			for name, isVersioned := range map[string]bool{"unversioned": false, "versioned": true} {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					work(newSession(t, cluster, cluster.GetEndpoint(), directory, name), isVersioned)
				})
			}
		})
	}
	directory := t.TempDir()
	upload := func(s *session, content string, s3cmdACL string) {
		path := s.writeFile(content)
		s.runS3cmd("put", s3cmdACL, path, s.getURL("s3cmd"))
		s.runRclone("copyto", "--s3-upload-cutoff", "0", path, s.getURL("rclone")) // A multipart upload has a checksum header.
		s.runMC("cp", path, s.getURL("mc"))
	}
	runPhase(directory, "BeforeCut", func(s *session, isVersioned bool) {
		if mc.createBucket(s); isVersioned {
			s.runMC("version", "enable", s.getURL())
		}
		upload(s, "shipped", "--acl-public")
		s.runS3cmd("put", "--acl-public", s.writeFile("shipped"), s.getURL("unchanged"))
	})
	cluster.WaitUntilDrained()
	cluster.CutLink()
	runPhase(directory, "DuringCut", func(s *session, _ bool) { upload(s, "unshipped", "--acl-private") })
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)

	runPhase(directory, "AfterFailover", func(s *session, isVersioned bool) {
		s.runRclone("touch", "--timestamp", "2020-02-03T04:05:06", s.getURL("rclone"))
		s.runMC("cp", "--attr", "caption=lake", s.getURL("mc"), s.getURL("mc"))
		if !isVersioned {
			s.runS3cmd("modify", "--add-header", "x-amz-meta-caption:lake", s.getURL("s3cmd"), s.getURL("unchanged"))
			return
		}
		s.expectRefusal("s3cmd", "--max-retries", "1", "modify", "--add-header", "x-amz-meta-caption:lake", s.getURL("s3cmd"))
		s.expectAnonymousStatus("s3cmd", "127.0.0.1", http.StatusForbidden)
		versionID := regexp.MustCompile(`"versionID":"(\w+)"`).FindStringSubmatch(s.runMC("stat", "--json", s.getURL("mc")))[1]
		path := strings.Replace(s.getURL("mc"), "s3://", "store/", 1)
		s.expectRefusal("mc", "cp", "--version-id", versionID, path, path)
	})

	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
	runPhase(directory, "AfterDrain", func(s *session, _ bool) {
		s.expectAnonymousStatus("s3cmd", "127.0.0.1", http.StatusForbidden)
		s.expectAnonymousStatus("unchanged", "127.0.0.1", http.StatusOK)
		output := s.t.TempDir()
		s.runS3cmd("get", s.getURL("s3cmd"), filepath.Join(output, "s3cmd"))
		s.runRclone("copyto", s.getURL("rclone"), filepath.Join(output, "rclone")) // It compares the checksum header.
		s.runMC("cp", s.getURL("mc"), filepath.Join(output, "mc"))
		for _, key := range []string{"s3cmd", "rclone", "mc"} {
			if content, err := os.ReadFile(filepath.Join(output, key)); string(content) != "unshipped" {
				s.t.Errorf("%s downloaded %q with error %v, expected the unshipped upload", key, content, err)
			}
		}
	})
}
