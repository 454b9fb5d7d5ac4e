package simulation

import (
	"bufio"
	"bytes"
	"encoding/json"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

type accessLogLine struct {
	RequestID string `json:"request_id"`
	SentBytes int64  `json:"sent_bytes"`

	Operation  string
	AccessKey  string                       `json:"access_key"`
	VersionID  string                       `json:"version_id"`
	CopySource struct{ Bucket, Key string } `json:"copy_source"`
	Objects    []struct{ Key string }
}

func readAccessLog(t *testing.T, path string) map[string]accessLogLine {
	lines := map[string]accessLogLine{}
	for text := range bytes.Lines(require.Value(os.ReadFile(path))) {
		var line accessLogLine
		require.NoError(t, json.Unmarshal(text, &line))
		lines[line.RequestID] = line
	}
	return lines
}

// enableAccessLog restarts the first node of cluster a with an access log, and returns its path.
func (f bucketFixture) enableAccessLog() string {
	node := f.listMachines(topology.ClusterA)[0]
	node.stop(0)
	f.config.S3.AccessLogDirectory = f.t.TempDir()
	node.start()
	require.NoError(f.t, f.waitUntilReplicated())
	return filepath.Join(f.config.GetAccessLogDirectory(node.id), "access.log")
}

func TestAccessLogNamesTheKeyAndEveryObject(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		path := f.enableAccessLog()
		for _, request := range []s3client.Request{
			{Method: http.MethodPut, Query: "versioning=", Body: []byte("<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")},
			{Method: http.MethodPut, Key: "photo"},
			{Method: http.MethodPut, Key: "copy", Headers: []s3client.Header{{Name: "x-amz-copy-source", Value: "simulation/photo"}}},
			{Method: http.MethodPost, Query: "delete=", Body: []byte("<Delete><Object><Key>photo</Key></Object><Object><Key>copy</Key></Object></Delete>")},
		} {
			f.requireStatus(topology.ClusterA, request, http.StatusOK, "a request")
		}
		time.Sleep(time.Second)
		lines := map[string]accessLogLine{}
		for _, line := range readAccessLog(f.t, path) {
			lines[line.Operation] = line
		}
		if line := lines["CopyObject"]; line.AccessKey != f.config.Root.AccessKey || line.VersionID == "" || line.CopySource.Bucket != "simulation" || line.CopySource.Key != "photo" {
			f.t.Errorf("the line of the copy is %+v", line)
		}
		if objects := lines["DeleteObjects"].Objects; len(objects) != 2 || objects[0].Key != "photo" || objects[1].Key != "copy" {
			f.t.Errorf("the line of DeleteObjects names %+v, expected photo and copy", objects)
		}
	})
}

func TestAccessLogHasEveryRequestWithTheBytesSent(t *testing.T) {
	const objectSize = 8 << 20
	runBucketTest(t, func(f bucketFixture) {
		path := f.enableAccessLog()
		upload := s3client.Request{Method: http.MethodPut, Key: "video", Body: make([]byte, objectSize), Headers: []s3client.Header{{Name: "x-amz-acl", Value: "public-read"}}}
		f.requireStatus(topology.ClusterA, upload, http.StatusOK, "the upload")
		for name, test := range map[string]struct {
			line, header string
			readLimit    int64
		}{
			"a complete download": {"GET /simulation/video", "", objectSize},
			"a canceled download": {"GET /simulation/video", "", 1},
			"a refused HEAD":      {"HEAD /simulation/missing", "", objectSize},
			"large headers":       {"GET /simulation/video", "Cookie: " + strings.Repeat("x", 17_000) + "\r\n", objectSize},
			"a stalled upload":    {"PUT /simulation/photo", "Content-Length: 5000\r\n", objectSize},
		} {
			connection := require.Value(f.dialS3(f.t.Context(), f.config.GetEndpoints(topology.ClusterA)[0][len("http://"):]))
			require.Value(io.WriteString(connection, test.line+" HTTP/1.1\r\nHost: host\r\n"+test.header+"\r\n"))
			response, err := http.ReadResponse(bufio.NewReader(connection), &http.Request{Method: strings.Fields(test.line)[0]})
			require.NoError(f.t, err)
			receivedSize := require.Value(io.Copy(io.Discard, io.LimitReader(response.Body, test.readLimit)))
			_, _ = connection.Close(), response.Body.Close()
			time.Sleep(time.Second) // The log is flushed four times a second.
			line, found := readAccessLog(f.t, path)[response.Header.Get("x-amz-request-id")]
			if isCanceled := test.readLimit < objectSize; !found || (!isCanceled && line.SentBytes != receivedSize) || (isCanceled && line.SentBytes >= objectSize) {
				f.t.Errorf("%s received %d bytes, but its line is %+v with found=%t", name, receivedSize, line, found)
			}
		}
	})
}
