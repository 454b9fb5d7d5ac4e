// Package protocol tests the S3 protocol against running processes. Requests
// are sent with net/http and signed by minio-go, so that they share no code
// with the server.
package protocol

import (
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"encoding/xml"
	"errors"
	"io"
	"math/rand/v2"
	"net/http"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/s3utils"
	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const region = "us-east-1"

// user holds the output of "user create --json". The zero user is anonymous.
type user struct {
	ID          string `json:"id"`
	AccessKeyID string `json:"access_key_id"`
	Secret      string `json:"secret_access_key"`

	sessionToken string
}

func issueKey(cluster *testcluster.Cluster, command, name string) user {
	var issued user
	cluster.RequireNoError(json.Unmarshal([]byte(cluster.RunCommand("user", command, name, "--json")), &issued))
	return issued
}

// client sends the requests of one user to one bucket through one node.
type client struct {
	t        *testing.T
	cluster  *testcluster.Cluster
	http     *http.Client
	endpoint string
	user     user
	bucket   string
}

// newClient creates a bucket, and returns a client of the root user for a node of cluster a.
func newClient(t *testing.T, cluster *testcluster.Cluster) client {
	t.Helper()
	transport, root := cluster.NewTransport(), cluster.GetConfig().Root
	transport.DisableCompression = true
	c := client{
		t: t, cluster: cluster, endpoint: cluster.GetEndpoints(topology.ClusterA)[0],
		http: &http.Client{
			Transport: transport, Timeout: testcluster.Timeout,
			CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse },
		},
		user:   user{AccessKeyID: root.AccessKey, Secret: root.SecretKey},
		bucket: "bucket-" + strconv.FormatUint(rand.Uint64(), 36),
	}
	c.send("PUT", "", "").expectStatus(200)
	return c
}

func (c client) withUser(other user) client {
	c.user = other
	return c
}

func (c client) withNode(cluster topology.Site, index int) client {
	c.endpoint = c.cluster.GetEndpoints(cluster)[index]
	return c
}

func escapeKey(key string) string { return s3utils.EncodePath(key) }

// newRequest returns an unsigned request for target, an escaped key with an
// optional query. headers alternates names and values.
func (c client) newRequest(method, target string, body io.Reader, headers ...string) *http.Request {
	c.t.Helper()
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.endpoint+"/"+c.bucket+"/"+target, body)
	if err != nil {
		c.t.Fatal(err)
	}
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	return request
}

func (c client) signRequest(request *http.Request, payloadHash string) *http.Request {
	if c.user == (user{}) {
		return request
	}
	if request.Header.Get("x-amz-content-sha256") == "" {
		request.Header.Set("x-amz-content-sha256", payloadHash)
	}
	return signer.SignV4(*request, c.user.AccessKeyID, c.user.Secret, c.user.sessionToken, region)
}

func (c client) send(method, target, body string, headers ...string) response {
	c.t.Helper()
	return c.sendRequest(c.signRequest(c.newRequest(method, target, strings.NewReader(body), headers...), computeSHA256(body)))
}

func computeSHA256(text string) string {
	digest := sha256.Sum256([]byte(text))
	return hex.EncodeToString(digest[:])
}

func (c client) sendRequest(request *http.Request) response {
	c.t.Helper()
	reply, err := c.http.Do(request)
	if err != nil {
		c.t.Fatal(err)
	}
	return c.convertResponse(request.Method+" "+request.URL.RequestURI(), reply)
}

func (c client) convertResponse(request string, reply *http.Response) response {
	c.t.Helper()
	defer reply.Body.Close()
	body, err := io.ReadAll(reply.Body)
	if err != nil {
		c.t.Fatal(err)
	}
	return response{t: c.t, request: request, status: reply.StatusCode, header: reply.Header, body: string(body)}
}

func (c client) putObject(key, body string, headers ...string) response {
	c.t.Helper()
	return c.send("PUT", escapeKey(key), body, headers...).expectStatus(200)
}

func (c client) expectObject(key, body string) response {
	c.t.Helper()
	return c.send("GET", escapeKey(key), "").expectStatus(200).expectBody(body)
}

func (c client) expectNoObject(key string) {
	c.t.Helper()
	c.send("GET", escapeKey(key), "").expectError(404, "NoSuchKey")
}

type response struct {
	t       *testing.T
	request string
	status  int
	header  http.Header
	body    string
}

func (r response) expectStatus(expected int) response {
	r.t.Helper()
	if r.status != expected {
		r.t.Fatalf("%.200s: status %d, expected %d: %.500s", r.request, r.status, expected, r.body)
	}
	return r
}

func (r response) expectError(status int, code string) response {
	r.t.Helper()
	return r.expectStatus(status).expectTexts("Code", code)
}

func (r response) expectBody(expected string) response {
	r.t.Helper()
	if r.body != expected {
		r.t.Fatalf("%.200s: body of %d bytes %.60q, expected %d bytes %.60q", r.request, len(r.body), r.body, len(expected), expected)
	}
	return r
}

func (r response) expectHeader(name, expected string) response {
	r.t.Helper()
	if actual := strings.Join(r.header.Values(name), "|"); actual != expected {
		r.t.Fatalf("%.200s: %s is %q, expected %q", r.request, name, actual, expected)
	}
	return r
}

func (r response) expectTexts(element string, expected ...string) response {
	r.t.Helper()
	if actual := r.listTexts(element); !slices.Equal(actual, expected) {
		r.t.Fatalf("%.200s: <%s> holds %q, expected %q", r.request, element, actual, expected)
	}
	return r
}

// listTexts returns the text of every element with the name, in document order.
func (r response) listTexts(element string) []string {
	r.t.Helper()
	var texts []string
	for decoder := xml.NewDecoder(strings.NewReader(r.body)); ; {
		token, err := decoder.Token()
		if errors.Is(err, io.EOF) {
			return texts
		}
		if start, isStart := token.(xml.StartElement); isStart && start.Name.Local == element {
			texts = append(texts, "")
			err = decoder.DecodeElement(&texts[len(texts)-1], &start)
		}
		if err != nil {
			r.t.Fatalf("%.200s: %v in %.500s", r.request, err, r.body)
		}
	}
}

func (r response) getText(element string) string {
	r.t.Helper()
	return strings.Join(r.listTexts(element), "")
}

// generateContent returns size bytes that depend only on size.
func generateContent(size int) string {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8(sha256.Sum256([]byte(strconv.Itoa(size)))).Read(content) // It never fails.
	return string(content)
}
