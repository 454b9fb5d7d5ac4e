package migration

import (
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	clusterA = topology.ClusterA
	clusterB = topology.ClusterB
	partSize = 5 << 20
)

var (
	sourceEndpoint = flag.String("source-endpoint", "", "URL of an S3 store that is the source of TestImportUnderLoadAndFaults")
	sourceKey      = flag.String("source-key", "", "its access key ID and secret, separated by a colon")
	keyCount       = flag.Int("key-count", 1500, "number of keys in TestImportUnderLoadAndFaults")
)

// fixture is a deployment, a source, and a proxy before the source that injects faults.
type fixture struct {
	*testcluster.Cluster
	t       *testing.T
	bucket  string
	clients map[topology.Site]*minio.Client

	source           *minio.Client
	sourceCluster    *testcluster.Cluster // Nil with -source-endpoint.
	endpoint, secret string
	keyPath          string
	// isListingBlocked throttles the listings of the whole bucket, so that only requests import keys.
	isListingBlocked atomic.Bool
	isSourceDown     atomic.Bool
	failingKey       atomic.Pointer[string] // Its downloads get 500.
	requestCount     atomic.Int64
}

// startFixture uses the store at endpoint without a proxy, or else a second deployment.
func startFixture(t *testing.T, bucket, endpoint string) *fixture {
	t.Helper()
	f := &fixture{t: t, bucket: bucket, endpoint: endpoint, clients: map[topology.Site]*minio.Client{}, keyPath: filepath.Join(t.TempDir(), "source.key")}
	var accessKey string
	if endpoint != "" {
		accessKey, f.secret, _ = strings.Cut(*sourceKey, ":")
		f.source = require.Value(minio.New(require.Value(url.Parse(endpoint)).Host, &minio.Options{
			Creds: credentials.NewStaticV4(accessKey, f.secret, ""), Region: "us-east-1", Transport: &http.Transport{MaxIdleConnsPerHost: 64, DisableCompression: true},
		}))
	} else {
		source := testcluster.Start(t, devcluster.Options{ManualFailover: true, ShardCount: 2})
		address := source.GetEndpoints(clusterA)[0]
		accessKey, f.secret, f.source = source.GetConfig().Root.AccessKey, source.GetConfig().Root.SecretKey, source.NewClient(address)
		f.sourceCluster, f.endpoint = source, f.startProxy(address)
	}
	require.NoError(t, os.WriteFile(f.keyPath, []byte(accessKey+" "+f.secret+"\n"), 0o600))
	f.Cluster = testcluster.Start(t, devcluster.Options{ManualFailover: true})
	for _, site := range topology.Clusters {
		f.clients[site] = f.NewClient(f.GetEndpoints(site)[0])
	}
	f.RequireNoError(f.clients[clusterA].MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	return f
}

// startProxy returns the URL of a proxy that throttles some requests, and closes the connection of others.
func (f *fixture) startProxy(target string) string {
	proxy := httputil.NewSingleHostReverseProxy(require.Value(url.Parse(target)))
	proxy.Transport, proxy.ErrorLog = &http.Transport{MaxIdleConnsPerHost: 256, DisableCompression: true}, log.New(io.Discard, "", 0)
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		query, count, failingKey := request.URL.Query(), f.requestCount.Add(1), f.failingKey.Load()
		switch {
		case count%53 == 0, f.isSourceDown.Load(), f.isListingBlocked.Load() && query.Get("prefix") == "" && query.Get("max-keys") == "1000":
			writer.WriteHeader(http.StatusServiceUnavailable)
		case strings.Contains(query.Get("prefix"), "//"): // As MinIO does.
			http.Error(writer, "<Error><Code>XMinioInvalidObjectName</Code></Error>", http.StatusBadRequest)
		case count%101 == 0:
			panic(http.ErrAbortHandler)
		case failingKey != nil && strings.HasSuffix(request.URL.Path, "/"+*failingKey):
			writer.WriteHeader(http.StatusInternalServerError)
		default:
			proxy.ServeHTTP(writer, request)
		}
	}))
	f.t.Cleanup(server.Close)
	return server.URL
}

func (f *fixture) startImport(arguments ...string) error {
	_, err := f.TryCommand(append([]string{"import", "start", f.bucket, "--endpoint", f.endpoint, "--key-file", f.keyPath}, arguments...)...)
	return err
}

func (f *fixture) getImportStatus() importer.Status {
	f.t.Helper()
	var statuses []importer.Status
	f.RequireNoError(json.Unmarshal([]byte(f.RunCommand("import", "status", f.bucket, "--json")), &statuses))
	return statuses[0]
}

func (f *fixture) readReports() map[string]importer.KeyReport {
	f.t.Helper()
	reports := map[string]importer.KeyReport{}
	for line := range strings.Lines(f.RunCommand("import", "report", f.bucket)) {
		var report importer.KeyReport
		f.RequireNoError(json.Unmarshal([]byte(line), &report))
		reports[report.Key] = report
	}
	return reports
}

func (f *fixture) requireError(err error, text string) {
	f.t.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		f.t.Fatalf("the error is %v, expected one with %q", err, text)
	}
}

func (f *fixture) putObject(client *minio.Client, key, body string, options minio.PutObjectOptions) error {
	options.PartSize, options.DisableContentSha256 = partSize, true
	_, err := client.PutObject(f.t.Context(), f.bucket, key, strings.NewReader(body), int64(len(body)), options)
	return err
}

func (f *fixture) deleteObject(client *minio.Client, key string) error {
	return client.RemoveObject(f.t.Context(), f.bucket, key, minio.RemoveObjectOptions{})
}

// objectState is what a client reads of one version. The zero value is a missing object.
type objectState struct{ body, etag, date, headers, tags string }

func (s objectState) String() string {
	return fmt.Sprintf("{%.30q %s %s %s %s}", s.body, s.etag, s.date, s.headers, s.tags)
}

func (f *fixture) readObject(client *minio.Client, key, versionID string) (objectState, error) {
	reader, _, headers, err := minio.Core{Client: client}.GetObject(f.t.Context(), f.bucket, key, minio.GetObjectOptions{VersionID: versionID})
	if minio.ToErrorResponse(err).StatusCode == http.StatusNotFound {
		return objectState{}, nil
	} else if err != nil {
		return objectState{}, err
	}
	defer reader.Close()
	body, err := io.ReadAll(reader)
	state := objectState{body: string(body), etag: headers.Get("ETag"), date: headers.Get("Last-Modified")}
	state.headers = fmt.Sprint(headers["Content-Type"], headers["Content-Encoding"], headers["Cache-Control"], headers["X-Amz-Meta-Camera"])
	if err == nil && headers.Get("X-Amz-Tagging-Count") != "" {
		tags, err := client.GetObjectTagging(f.t.Context(), f.bucket, key, minio.GetObjectTaggingOptions{VersionID: versionID})
		if err != nil {
			return state, err
		}
		state.tags = fmt.Sprint(tags.ToMap())
	}
	return state, err
}

// listHistories returns a description of each key's versions and delete markers, newest first.
func (f *fixture) listHistories(client *minio.Client) map[string][]string {
	f.t.Helper()
	histories := map[string][]string{}
	for entry := range client.ListObjectsIter(f.t.Context(), f.bucket, minio.ListObjectsOptions{WithVersions: true, Recursive: true}) {
		f.RequireNoError(entry.Err)
		histories[entry.Key] = append(histories[entry.Key], fmt.Sprint(entry.IsDeleteMarker, entry.VersionID == "null", entry.Size, entry.LastModified.Unix(), " ", entry.ETag))
	}
	return histories
}

// checkHistories compares the history of each key that is not excepted with that in the source.
func (f *fixture) checkHistories(site topology.Site, expected map[string][]string, isExcepted func(key string) bool) {
	f.t.Helper()
	actual := f.listHistories(f.clients[site])
	for key, history := range expected {
		if !isExcepted(key) && !slices.Equal(actual[key], history) {
			f.t.Fatalf("key %q on cluster %s has the versions %v, expected %v", key, site, actual[key], history)
		}
	}
	for key := range actual {
		if expected[key] == nil && !isExcepted(key) {
			f.t.Fatalf("cluster %s has key %q, which the source lacks", site, key)
		}
	}
}

func (f *fixture) checkObject(site topology.Site, key string, expected objectState) {
	f.t.Helper()
	if actual, err := f.readObject(f.clients[site], key, ""); err != nil || actual != expected {
		f.t.Fatalf("key %q on cluster %s is %v with error %v, expected %v", key, site, actual, err, expected)
	}
}
