package monitoring

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/console"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	clusterA = topology.ClusterA
	clusterB = topology.ClusterB
	bucket   = "photos"
)

// fixture is a deployment with one bucket that fails over only on command.
type fixture struct {
	*testcluster.Cluster
	t *testing.T
}

func startFixture(t *testing.T) *fixture {
	t.Helper()
	return startFixtureWithNodes(t, 3)
}

func startFixtureWithNodes(t *testing.T, nodesPerCluster int) *fixture {
	t.Helper()
	t.Parallel()
	f := &fixture{Cluster: testcluster.Start(t, devcluster.Options{NodeCount: nodesPerCluster, ManualFailover: true}), t: t}
	f.RequireNoError(f.NewClient(f.GetEndpoints(clusterA)[0]).MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	return f
}

// uploadObjects uploads body under the keys key0 to key<count-1>.
func (f *fixture) uploadObjects(site topology.Site, count int, body string) {
	f.t.Helper()
	client := f.NewClient(f.GetEndpoints(site)[0])
	for index := range count {
		_, err := client.PutObject(f.t.Context(), bucket, fmt.Sprint("key", index), strings.NewReader(body), int64(len(body)), minio.PutObjectOptions{})
		f.RequireNoError(err)
	}
}

// runJSON runs a command with --json and returns its output and the error of its exit status.
func runJSON[Output any](f *fixture, arguments ...string) (output Output, exitError error) {
	f.t.Helper()
	text, exitError := f.TryCommand(append(arguments, "--json")...)
	if err := json.Unmarshal([]byte(text), &output); err != nil {
		f.t.Fatalf("decode the output of %v: %v (exit error: %v)", arguments, err, exitError)
	}
	return output, exitError
}

func (f *fixture) waitForStatus(description string, condition func(*admin.Status) bool) (status *admin.Status) {
	f.t.Helper()
	f.WaitUntil(description, func() bool {
		status, _ = runJSON[*admin.Status](f, "status")
		return condition(status)
	})
	return status
}

func collapseSpaces(text string) string { return strings.Join(strings.Fields(text), " ") }

func (f *fixture) requireContains(text string, expected ...string) {
	f.t.Helper()
	collapsed := collapseSpaces(text)
	for _, part := range expected {
		if !strings.Contains(collapsed, part) {
			f.t.Errorf("expected %q in:\n%s", part, text)
		}
	}
}

// getAdminURL returns the URL of path on node, with the console's credentials.
func (f *fixture) getAdminURL(id topology.NodeID, path string) *url.URL {
	f.t.Helper()
	node, err := f.GetConfig().FindNode(id)
	f.RequireNoError(err)
	return &url.URL{Scheme: "http", User: url.UserPassword(console.UserName, f.GetConfig().Console.Password), Host: node.AdminAddress, Path: path}
}

func (f *fixture) fetchPage(address *url.URL) (status int, body string) {
	f.t.Helper()
	request, err := http.NewRequestWithContext(f.t.Context(), http.MethodGet, address.String(), http.NoBody)
	f.RequireNoError(err)
	response, err := (&http.Client{Transport: f.NewTransport()}).Do(request)
	f.RequireNoError(err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	f.RequireNoError(err)
	return response.StatusCode, string(content)
}

// readObject asks the first node of site for key, which need not exist.
func (f *fixture) readObject(site topology.Site, key string) {
	f.t.Helper()
	if _, err := f.NewClient(f.GetEndpoints(site)[0]).StatObject(f.t.Context(), bucket, key, minio.StatObjectOptions{}); minio.ToErrorResponse(err).Code != "NoSuchKey" {
		f.RequireNoError(err)
	}
}
