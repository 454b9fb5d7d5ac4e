package scenario

import (
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"
	"github.com/minio/minio-go/v7/pkg/tags"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	clusterA = topology.ClusterA
	clusterB = topology.ClusterB
	bucket   = "photos"
	tagName  = "label"
)

// objectState is what a client can observe of one key. The zero value is a missing object.
type objectState struct {
	body     string
	tag      string
	isPublic bool
}

// fixture is a deployment with one bucket and a minio-go client for each cluster.
type fixture struct {
	*testcluster.Cluster
	t         *testing.T
	clients   map[topology.Site]*minio.Client
	transport *http.Transport
}

// startFixture starts a deployment that fails over only on command, so that a test sets the order of events.
func startFixture(t *testing.T) *fixture {
	t.Helper()
	return startFixtureWithOptions(t, devcluster.Options{ManualFailover: true})
}

func startFixtureWithOptions(t *testing.T, options devcluster.Options) *fixture {
	t.Helper()
	t.Parallel()
	cluster := testcluster.Start(t, options)
	f := &fixture{Cluster: cluster, t: t, clients: map[topology.Site]*minio.Client{}, transport: cluster.NewTransport()}
	for _, site := range topology.Clusters {
		f.clients[site] = cluster.NewClient(cluster.GetEndpoints(site)[0])
	}
	f.RequireNoError(f.clients[clusterA].MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	return f
}

// change is a write to one key through one cluster.
type change func(f *fixture, site topology.Site, key string) error

func uploadObject(body string) change {
	return func(f *fixture, site topology.Site, key string) error {
		_, err := f.clients[site].PutObject(f.t.Context(), bucket, key, strings.NewReader(body), int64(len(body)), minio.PutObjectOptions{})
		return err
	}
}

func deleteObject(f *fixture, site topology.Site, key string) error {
	return f.clients[site].RemoveObject(f.t.Context(), bucket, key, minio.RemoveObjectOptions{})
}

func setTag(value string) change {
	return func(f *fixture, site topology.Site, key string) error {
		tagSet, err := tags.NewTags(map[string]string{tagName: value}, true)
		if err != nil {
			return err
		}
		return f.clients[site].PutObjectTagging(f.t.Context(), bucket, key, tagSet, minio.PutObjectTaggingOptions{})
	}
}

func removeTags(f *fixture, site topology.Site, key string) error {
	return f.clients[site].RemoveObjectTagging(f.t.Context(), bucket, key, minio.RemoveObjectTaggingOptions{})
}

// setACL signs the request itself, because minio-go has no PutObjectAcl.
func setACL(cannedACL string) change {
	return func(f *fixture, site topology.Site, key string) error {
		request := f.newRequest(http.MethodPut, site, key, "?acl")
		request.Header.Set("X-Amz-Acl", cannedACL)
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		file := f.GetConfig()
		if status := f.sendRequest(signer.SignV4(*request, file.Root.AccessKey, file.Root.SecretKey, "", file.S3.Region)); status != http.StatusOK {
			return fmt.Errorf("PutObjectAcl returned status %d", status)
		}
		return nil
	}
}

func (f *fixture) newRequest(method string, site topology.Site, key, query string) *http.Request {
	url := f.GetEndpoints(site)[0] + s3utils.EncodePath("/"+bucket+"/"+key) + query
	request, err := http.NewRequestWithContext(f.t.Context(), method, url, http.NoBody)
	f.RequireNoError(err)
	return request
}

func (f *fixture) sendRequest(request *http.Request) (status int) {
	response, err := f.transport.RoundTrip(request)
	f.RequireNoError(err)
	defer response.Body.Close()
	return response.StatusCode
}

// applyChanges requires site to acknowledge each of changes to key.
func (f *fixture) applyChanges(site topology.Site, key string, changes ...change) {
	f.t.Helper()
	for index, apply := range changes {
		if err := apply(f, site, key); err != nil {
			f.t.Fatalf("change %d of key %q on cluster %s: %v", index, key, site, err)
		}
	}
}

func (f *fixture) readState(site topology.Site, key string) objectState {
	f.t.Helper()
	reader, _, _, err := minio.Core{Client: f.clients[site]}.GetObject(f.t.Context(), bucket, key, minio.GetObjectOptions{})
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		return objectState{}
	}
	f.RequireNoError(err)
	defer reader.Close()
	body, err := io.ReadAll(reader)
	f.RequireNoError(err)
	tagSet, err := f.clients[site].GetObjectTagging(f.t.Context(), bucket, key, minio.GetObjectTaggingOptions{})
	f.RequireNoError(err)
	anonymousStatus := f.sendRequest(f.newRequest(http.MethodHead, site, key, ""))
	return objectState{body: string(body), tag: tagSet.ToMap()[tagName], isPublic: anonymousStatus == http.StatusOK}
}

// requireConvergence waits for the drain, and checks that both clusters hold exactly the objects in expected.
func (f *fixture) requireConvergence(expected map[string]objectState) {
	f.t.Helper()
	f.WaitUntilDrained()
	for _, site := range topology.Clusters {
		unlisted := map[string]bool{}
		for key, expectedState := range expected {
			if state := f.readState(site, key); state != expectedState {
				f.t.Errorf("key %q on cluster %s is %+.40v, expected %+.40v", key, site, state, expectedState)
			}
			if expectedState != (objectState{}) {
				unlisted[key] = true
			}
		}
		for listed := range f.clients[site].ListObjectsIter(f.t.Context(), bucket, minio.ListObjectsOptions{Recursive: true}) {
			f.RequireNoError(listed.Err)
			if !unlisted[listed.Key] {
				f.t.Errorf("cluster %s lists the unexpected key %q", site, listed.Key)
			}
			delete(unlisted, listed.Key)
		}
		if len(unlisted) > 0 {
			f.t.Errorf("cluster %s does not list %v", site, unlisted)
		}
	}
	f.RunCommand("verify")
}

// waitForKnownBacklog returns the first backlog of site that the status knows. A shard that confirms its leader late makes it unknown.
func (f *fixture) waitForKnownBacklog(site topology.Site) (backlog int) {
	f.t.Helper()
	f.WaitUntil("the backlog is known", func() bool {
		backlog = f.GetStatus().GetBacklog(site)
		return backlog >= 0
	})
	return backlog
}

// requireBacklog checks the backlog of site after unshipped changes to objectCount objects. An object
// has a second entry if it changes while an offer of it is outstanding.
func (f *fixture) requireBacklog(site topology.Site, objectCount int) {
	f.t.Helper()
	if backlog := f.waitForKnownBacklog(site); backlog < objectCount || backlog > 2*objectCount {
		f.t.Fatalf("the backlog of %s is %d, expected one or two entries for each of %d objects", site, backlog, objectCount)
	}
}

// requireRefusal checks that site refuses an upload with status 503.
func (f *fixture) requireRefusal(site topology.Site, key string) {
	f.t.Helper()
	if err := uploadObject("refused")(f, site, key); minio.ToErrorResponse(err).StatusCode != http.StatusServiceUnavailable {
		f.t.Errorf("upload to cluster %s = %v, expected status 503", site, err)
	}
}
