//go:build interop

package interop

import (
	"bytes"
	"io"
	"net/http"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// multipartEditor is a client that edits the headers of an object of minSize bytes with a multipart copy.
type multipartEditor struct {
	minSize     int
	editHeaders func(s *session, key string)
	header      string // The one that editHeaders changes.
}

var multipartEditors = map[string]multipartEditor{
	"aws-cli": {minSize: 8 << 20, header: "Cache-Control", editHeaders: func(s *session, key string) {
		s.runAWS("s3", "cp", "--metadata-directive", "REPLACE", "--cache-control", "no-cache", s.getURL(key), s.getURL(key))
	}},
	"boto3": {minSize: 8 << 20, header: "Cache-Control", editHeaders: func(s *session, key string) {
		s.runProgram(nil, "python3", filepath.Join("testdata", "boto3_header_edit.py"), s.bucket, key, "no-cache")
	}},
	"mc": {minSize: 64<<20 + 1, header: "Cache-Control", editHeaders: func(s *session, key string) {
		root := s.cluster.GetConfig().Root
		s.runMC("alias", "set", "store", s.endpoint, root.AccessKey, root.SecretKey)
		s.runMC("cp", "--attr", "Cache-Control=no-cache", s.getURL(key), s.getURL(key))
	}},
	// Its default cutoff is 4.656 GiB.
	"rclone": {minSize: 6 << 20, header: "X-Amz-Meta-Mtime", editHeaders: func(s *session, key string) {
		s.runRclone("touch", "--s3-copy-cutoff", "5M", "--timestamp", "2020-02-03T04:05:06", s.getURL(key))
	}},
}

func TestMultipartHeaderEditsStayBeneathUnshippedChanges(t *testing.T) {
	t.Parallel()
	const overwrittenKey, deletedKey, unshippedBody = "overwritten", "deleted", "unshipped"
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	endpoint, directory := cluster.GetEndpoint(), t.TempDir()
	runPhase := func(phase string, primary topology.Site, work func(*session, *minio.Client, multipartEditor)) {
		cluster.WaitUntilRoutedTo(endpoint, primary)
		t.Run(phase, func(t *testing.T) {
			for name, editor := range multipartEditors {
				for _, name := range []string{name + "-plain", name + "-versioned"} {
					t.Run(name, func(t *testing.T) {
						t.Parallel()
						s := newSession(t, cluster, endpoint, directory, name)
						work(s, s.newMinioClient(false), editor)
					})
				}
			}
		})
	}
	putObject := func(s *session, client *minio.Client, key string, body []byte) {
		_, err := client.PutObject(s.t.Context(), s.bucket, key, bytes.NewReader(body), int64(len(body)), minio.PutObjectOptions{DisableMultipart: true})
		s.requireNoError(err)
	}

	runPhase("BeforeCut", topology.ClusterA, func(s *session, client *minio.Client, editor multipartEditor) {
		s.requireNoError(client.MakeBucket(s.t.Context(), s.bucket, minio.MakeBucketOptions{}))
		if strings.HasSuffix(s.bucket, "-versioned") {
			s.requireNoError(client.EnableVersioning(s.t.Context(), s.bucket))
		}
		putObject(s, client, overwrittenKey, make([]byte, editor.minSize))
		putObject(s, client, deletedKey, make([]byte, editor.minSize))
	})
	cluster.WaitUntilDrained()
	cluster.CutLink()
	runPhase("DuringCut", topology.ClusterA, func(s *session, client *minio.Client, _ multipartEditor) {
		putObject(s, client, overwrittenKey, []byte(unshippedBody))
		s.requireNoError(client.RemoveObject(s.t.Context(), s.bucket, deletedKey, minio.RemoveObjectOptions{}))
	})
	cluster.FailOver(topology.ClusterB)
	runPhase("AfterFailover", topology.ClusterB, func(s *session, client *minio.Client, editor multipartEditor) {
		for _, key := range []string{overwrittenKey, deletedKey} {
			editor.editHeaders(s, key)
			edited, err := client.StatObject(s.t.Context(), s.bucket, key, minio.StatObjectOptions{})
			if s.requireNoError(err); edited.Metadata.Get(editor.header) == "" || edited.Size != int64(editor.minSize) {
				s.t.Errorf("after its edit, %s has %d bytes and the headers %v, expected %d bytes and %s", key, edited.Size, edited.Metadata, editor.minSize, editor.header)
			}
		}
	})
	cluster.HealLink()
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
	runPhase("AfterDrain", topology.ClusterB, func(s *session, client *minio.Client, _ multipartEditor) {
		reader, err := client.GetObject(s.t.Context(), s.bucket, overwrittenKey, minio.GetObjectOptions{})
		s.requireNoError(err)
		defer reader.Close()
		if body, err := io.ReadAll(reader); err != nil || string(body) != unshippedBody {
			s.t.Errorf("%s has %d bytes with error %v, expected the unshipped upload", overwrittenKey, len(body), err)
		}
		if _, err := client.StatObject(s.t.Context(), s.bucket, deletedKey, minio.StatObjectOptions{}); minio.ToErrorResponse(err).StatusCode != http.StatusNotFound {
			s.t.Errorf("the HEAD of %s returned the error %v, expected 404", deletedKey, err)
		}
		for upload := range client.ListIncompleteUploads(s.t.Context(), s.bucket, "", true) {
			s.t.Errorf("the listing has an open upload of %q, with error %v", upload.Key, upload.Err)
		}
	})
}
