//go:build interop

package interop

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
)

const (
	smallFile = "photos/a b+c&d.jpg"
	// largeFile exceeds the multipart threshold of every client but rclone and restic.
	largeFile = "video.mp4"
)

var fileSizes = map[string]int{
	smallFile: 150_000, largeFile: 17<<20 + 1, "empty": 0, "photos/2024/été 100%.jpg": 3000, "photos/2024/#1=a,b.raw": 1<<20 + 1,
}

// session is one client's view of the deployment: a bucket, a home directory
// and the endpoint that follows the primary.
type session struct {
	t             *testing.T
	cluster       *testcluster.Cluster
	treeDirectory string
	home          string
	bucket        string
	endpoint      string
	// clientDelay is how long a client sleeps by design. It extends the timeout of each program.
	clientDelay time.Duration
}

func newSession(t *testing.T, cluster *testcluster.Cluster, endpoint, directory, name string) *session {
	s := &session{t: t, cluster: cluster, treeDirectory: directory, home: filepath.Join(directory, name), bucket: "interop-" + name, endpoint: endpoint}
	s.requireNoError(os.MkdirAll(s.home, 0o700))
	return s
}

func (s *session) getTreePath(prefix string, name ...string) string {
	return filepath.Join(s.treeDirectory, prefix, filepath.Join(name...))
}

// getURL returns the s3:// URL of a key or prefix in the session's bucket.
func (s *session) getURL(elements ...string) string {
	return "s3://" + s.bucket + "/" + strings.Join(elements, "/")
}

func (s *session) requireNoError(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

// runProgram is tryProgram for a client that must succeed.
func (s *session) runProgram(environment []string, program string, arguments ...string) string {
	s.t.Helper()
	output, err := s.tryProgram(environment, program, arguments...)
	s.requireNoError(err)
	return output
}

// tryProgram returns the standard output of a client. The client inherits none
// of the user's settings, so it can reach only the test's deployment.
func (s *session) tryProgram(environment []string, program string, arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(s.t.Context(), testcluster.Timeout+s.clientDelay)
	defer cancel()
	command := exec.CommandContext(ctx, program, arguments...)
	command.Env = append([]string{"PATH=" + os.Getenv("PATH"), "HOME=" + s.home, "LANG=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true",
		"SSL_CERT_FILE=" + s.cluster.GetAuthorityPath()}, s.cluster.GetEnvironment()...)
	command.Env = append(append(command.Env, "AWS_ENDPOINT_URL="+s.endpoint), environment...)
	var diagnostics strings.Builder
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%s %q: %w\n%s%s", program, arguments, err, &diagnostics, output)
	}
	return string(output), nil
}

func (s *session) expectSubstring(output, expected string) {
	s.t.Helper()
	if !strings.Contains(output, expected) {
		s.t.Fatalf("the output lacks %q:\n%s", expected, output)
	}
}

// expectDownload fetches url without credentials and compares it with smallFile.
func (s *session) expectDownload(url string) {
	s.t.Helper()
	reply, err := (&http.Client{Transport: s.cluster.NewTransport()}).Get(strings.TrimSpace(url))
	s.requireNoError(err)
	defer reply.Body.Close()
	actual, err := io.ReadAll(reply.Body)
	s.requireNoError(err)
	expected, err := os.ReadFile(s.getTreePath(promotedPrefix, smallFile))
	s.requireNoError(err)
	if !bytes.Equal(actual, expected) {
		s.t.Fatalf("GET %s: status %d and %d bytes %.300q, expected the %d bytes of %s", url, reply.StatusCode, len(actual), actual, len(expected), smallFile)
	}
}

// createTree writes files whose content depends on the base name of directory.
func createTree(t *testing.T, directory string) {
	for name, size := range fileSizes {
		path, content := filepath.Join(directory, name), make([]byte, size)
		_, _ = rand.NewChaCha8(sha256.Sum256([]byte(filepath.Base(directory) + name))).Read(content) // It never fails.
		if err := errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, content, 0o600)); err != nil {
			t.Fatal(err)
		}
	}
}

func compareTrees(t *testing.T, expectedDirectory, actualDirectory string) {
	t.Helper()
	if expected, actual := hashTree(t, expectedDirectory), hashTree(t, actualDirectory); !maps.Equal(expected, actual) {
		t.Errorf("the download of %s has the digests %v, expected %v", filepath.Base(expectedDirectory), actual, expected)
	}
}

func hashTree(t *testing.T, directory string) map[string][sha256.Size]byte {
	t.Helper()
	digests, tree := map[string][sha256.Size]byte{}, os.DirFS(directory)
	err := fs.WalkDir(tree, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := fs.ReadFile(tree, path)
		digests[path] = sha256.Sum256(content)
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return digests
}
