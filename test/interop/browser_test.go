//go:build interop

package interop

import (
	"crypto/md5"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/cors"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// browserSettings is what testdata/upload.html needs to know.
type browserSettings struct {
	PostURL string            `json:"postURL"`
	Fields  map[string]string `json:"fields"`
	PutURL  string            `json:"putURL"`
	GetURL  string            `json:"getURL"`
	Content string            `json:"content"`
}

// application is the web application of one origin.
type application struct {
	*httptest.Server
	results chan string // The query of each request for /done.
}

func startApplication(t *testing.T, settings *browserSettings) application {
	results := make(chan string, 1)
	routes := http.NewServeMux()
	routes.Handle("/", http.FileServer(http.Dir("testdata")))
	routes.HandleFunc("/settings", func(response http.ResponseWriter, _ *http.Request) {
		if err := json.NewEncoder(response).Encode(settings); err != nil {
			t.Error(err)
		}
	})
	routes.HandleFunc("/done", func(_ http.ResponseWriter, request *http.Request) {
		results <- request.FormValue("steps") + request.FormValue("key")
	})
	server := httptest.NewServer(routes)
	t.Cleanup(server.Close)
	return application{server, results}
}

// runPage opens upload.html in Chromium, and returns the result that reaches /done.
func (a application) runPage(t *testing.T, mode string) string {
	t.Helper()
	var log strings.Builder
	browser := testcluster.NewBrowserCommand(t.Context(), t, a.URL+"/upload.html?"+mode)
	browser.Stderr = &log // Wait returns only when the child processes have closed it too.
	if err := browser.Start(); err != nil {
		t.Fatal(err)
	}
	var result string
	select {
	case result = <-a.results:
	case <-time.After(testcluster.Timeout):
	}
	_ = browser.Process.Signal(os.Interrupt)
	if err := browser.Wait(); result == "" {
		t.Fatalf("the page reported nothing; chromium ended with %v and logged:\n%s", err, &log)
	}
	return result
}

func TestUploadsAndCORSInChromium(t *testing.T) {
	const bucket = "uploads"
	cluster, ctx := testcluster.Start(t, devcluster.Options{}), t.Context()
	client := cluster.NewClient(cluster.GetEndpoints(topology.ClusterA)[0])
	settings := browserSettings{Content: strings.Repeat("é\r\n--", object.ChunkSize/4)}
	allowed, other := startApplication(t, &settings), startApplication(t, &settings)
	cluster.RequireNoError(client.MakeBucket(ctx, bucket, minio.MakeBucketOptions{}))
	cluster.RequireNoError(client.SetBucketCors(ctx, bucket, cors.NewConfig([]cors.Rule{{
		AllowedOrigin: []string{allowed.URL}, AllowedMethod: []string{"GET", "PUT", "POST"}, AllowedHeader: []string{"content-type"}, ExposeHeader: []string{"ETag"},
	}})))

	signForm := func(redirectURL string) {
		policy := minio.NewPostPolicy()
		cluster.RequireNoError(errors.Join(policy.SetBucket(bucket), policy.SetKeyStartsWith("user/"), policy.SetExpires(time.Now().Add(time.Hour))))
		if redirectURL != "" {
			cluster.RequireNoError(policy.SetSuccessActionRedirect(redirectURL))
		}
		postURL, fields, err := client.PresignedPostPolicy(ctx, policy)
		cluster.RequireNoError(err)
		fields["key"] = "user/${filename}"
		settings.PostURL, settings.Fields = postURL.String(), fields
	}
	signForm("")
	putURL, putError := client.PresignedPutObject(ctx, bucket, "put.jpg", time.Hour)
	getURL, getError := client.PresignedGetObject(ctx, bucket, "put.jpg", time.Hour, nil)
	cluster.RequireNoError(errors.Join(putError, getError))
	settings.PutURL, settings.GetURL = putURL.String(), getURL.String()

	expectResult := func(actual, expected string) {
		t.Helper()
		if actual != expected {
			t.Fatalf("the page reported %q, expected %q", actual, expected)
		}
	}
	expectResult(other.runPage(t, "fetch"), "GET blocked; PUT blocked; GET blocked; POST blocked")
	// The first GET shows that the blocked PUT stored nothing.
	etag := fmt.Sprintf(`"%x"`, md5.Sum([]byte(settings.Content)))
	expectResult(allowed.runPage(t, "fetch"), fmt.Sprintf("GET 404 null; PUT 200 %s; GET 200 %[1]s with the content; POST 204 %[1]s", etag))
	signForm(other.URL + "/done") // The submission of a form is not subject to CORS.
	expectResult(other.runPage(t, "form"), "user/été form.jpg")

	for _, key := range []string{"put.jpg", "user/été fetch.jpg", "user/été form.jpg"} {
		stored, err := client.GetObject(ctx, bucket, key, minio.GetObjectOptions{})
		cluster.RequireNoError(err)
		if content, err := io.ReadAll(stored); err != nil || string(content) != settings.Content {
			t.Errorf("reading %q returned %d bytes and %v, expected the %d uploaded bytes", key, len(content), err, len(settings.Content))
		}
	}
}
