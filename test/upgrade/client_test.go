package upgrade

import (
	"encoding/xml"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	clusterA = topology.ClusterA
	clusterB = topology.ClusterB
)

// accessKey is the output of "user create --json". Its zero value is the anonymous user.
type accessKey struct {
	ID     string `json:"access_key_id"`
	Secret string `json:"secret_access_key"`
}

// client sends S3 requests to one node, without retries.
type client struct {
	t        *testing.T
	endpoint string
	key      accessKey
}

type response struct {
	status int
	header http.Header
	body   string
}

func newRootClient(t *testing.T, file *config.File, cluster topology.Site) client {
	return client{t, file.GetEndpoints(cluster)[0], accessKey{file.Root.AccessKey, file.Root.SecretKey}}
}

func (c client) withKey(key accessKey) client { return client{c.t, c.endpoint, key} }

// sendRequest sends a request for target, which is BUCKET/KEY?QUERY. headers alternates names and values.
func (c client) sendRequest(method, target, body string, headers ...string) response {
	c.t.Helper()
	received, err := c.tryRequest(method, target, body, headers...)
	require.NoError(c.t, err)
	return received
}

// tryRequest is sendRequest that returns the error of a failed connection.
func (c client) tryRequest(method, target, body string, headers ...string) (response, error) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, c.endpoint+"/"+target, strings.NewReader(body))
	if err != nil {
		return response{}, err
	}
	request.Close = true
	for index := 0; index < len(headers); index += 2 {
		request.Header.Set(headers[index], headers[index+1])
	}
	if c.key.ID != "" {
		request.Header.Set("X-Amz-Content-Sha256", "UNSIGNED-PAYLOAD")
		request = signer.SignV4(*request, c.key.ID, c.key.Secret, "", "us-east-1")
	}
	received, err := http.DefaultTransport.RoundTrip(request)
	if err != nil {
		return response{}, err
	}
	defer received.Body.Close()
	content, err := io.ReadAll(received.Body)
	return response{received.StatusCode, received.Header, string(content)}, err
}

// requireSuccess is sendRequest for a request that must succeed.
func (c client) requireSuccess(method, target, body string, headers ...string) response {
	c.t.Helper()
	received := c.sendRequest(method, target, body, headers...)
	if received.status >= http.StatusMultipleChoices {
		c.t.Fatalf("%s %s/%s returned status %d: %s", method, c.endpoint, target, received.status, received.body)
	}
	return received
}

// createUpload starts a multipart upload of path with parts, and returns its ID.
func (c client) createUpload(path string, parts ...string) (uploadID string) {
	c.t.Helper()
	uploadID = listElements(c.t, c.requireSuccess(http.MethodPost, path+"?uploads", "", captionHeader, "upload").body, "UploadId")[0]
	for index, part := range parts {
		c.uploadPart(path, uploadID, index+1, part)
	}
	return uploadID
}

func (c client) uploadPart(path, uploadID string, number int, body string) {
	c.t.Helper()
	c.requireSuccess(http.MethodPut, fmt.Sprintf("%s?partNumber=%d&uploadId=%s", path, number, uploadID), body)
}

// completeUpload completes an upload with the parts that the store lists for it.
func (c client) completeUpload(path, uploadID string) {
	c.t.Helper()
	target := path + "?uploadId=" + uploadID
	var parts strings.Builder
	for index, etag := range listElements(c.t, c.requireSuccess(http.MethodGet, target, "").body, "ETag") {
		fmt.Fprintf(&parts, "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>", index+1, etag)
	}
	c.requireSuccess(http.MethodPost, target, "<CompleteMultipartUpload>"+parts.String()+"</CompleteMultipartUpload>")
}

// listElements returns the text of each element of document with the given name.
func listElements(t *testing.T, document, name string) []string {
	t.Helper()
	var texts []string
	for decoder := xml.NewDecoder(strings.NewReader(document)); ; {
		token, err := decoder.Token()
		if err == io.EOF {
			return texts
		}
		require.NoError(t, err)
		if start, isStart := token.(xml.StartElement); isStart && start.Name.Local == name {
			texts = append(texts, "")
			require.NoError(t, decoder.DecodeElement(&texts[len(texts)-1], &start))
		}
	}
}
