//go:build interop

package interop

import (
	"bytes"
	"io"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
)

func (s *session) newMinioClient(hasTrailers bool) *minio.Client {
	scheme, host, _ := strings.Cut(s.endpoint, "://")
	root := s.cluster.GetConfig().Root
	client, err := minio.New(host, &minio.Options{
		Creds:  credentials.NewStaticV4(root.AccessKey, root.SecretKey, ""),
		Secure: scheme == "https", Transport: s.cluster.NewTransport(), TrailingHeaders: hasTrailers,
	})
	s.requireNoError(err)
	return client
}

var minioGo = client{
	createBucket: func(s *session) {
		s.requireNoError(s.newMinioClient(false).MakeBucket(s.t.Context(), s.bucket, minio.MakeBucketOptions{}))
	},
	uploadTree: func(s *session, directory, prefix string) {
		client := s.newMinioClient(false)
		for name := range fileSizes {
			_, err := client.FPutObject(s.t.Context(), s.bucket, prefix+"/"+name, filepath.Join(directory, name), minio.PutObjectOptions{})
			s.requireNoError(err)
		}
	},
	downloadTree: func(s *session, prefix, directory string) {
		client := s.newMinioClient(false)
		for entry := range client.ListObjectsIter(s.t.Context(), s.bucket, minio.ListObjectsOptions{Prefix: prefix + "/", Recursive: true}) {
			s.requireNoError(entry.Err)
			path := filepath.Join(directory, strings.TrimPrefix(entry.Key, prefix))
			s.requireNoError(client.FGetObject(s.t.Context(), s.bucket, entry.Key, path, minio.GetObjectOptions{}))
		}
	},
	deleteBucket: func(s *session) {
		client, ctx := s.newMinioClient(false), s.t.Context()
		entries := client.ListObjects(ctx, s.bucket, minio.ListObjectsOptions{Recursive: true})
		for failure := range client.RemoveObjects(ctx, s.bucket, entries, minio.RemoveObjectsOptions{}) {
			s.requireNoError(failure.Err)
		}
		s.requireNoError(client.RemoveBucket(ctx, s.bucket))
	},
	useFeatures: useMinioFeatures,
}

func useMinioFeatures(s *session) {
	client, ctx := s.newMinioClient(true), s.t.Context()
	content, err := os.ReadFile(s.getTreePath(promotedPrefix, largeFile))
	s.requireNoError(err)
	expectObject := func(key string, expected []byte) {
		reader, err := client.GetObject(ctx, s.bucket, key, minio.GetObjectOptions{Checksum: true})
		s.requireNoError(err)
		defer reader.Close()
		if actual, err := io.ReadAll(reader); err != nil || !bytes.Equal(actual, expected) {
			s.t.Fatalf("%s has %d bytes with error %v, expected the %d that were uploaded", key, len(actual), err, len(expected))
		}
	}
	for _, checksum := range []minio.ChecksumType{minio.ChecksumNone, minio.ChecksumSHA256, minio.ChecksumFullObjectCRC32C} {
		for _, size := range []int{100_000, len(content)} {
			_, err := client.PutObject(ctx, s.bucket, "trailer", bytes.NewReader(content[:size]), int64(size), minio.PutObjectOptions{Checksum: checksum})
			s.requireNoError(err)
			expectObject("trailer", content[:size])
		}
	}
	for _, uploader := range []*minio.Client{client, s.newMinioClient(false)} {
		_, err = uploader.PutObject(ctx, s.bucket, "stream", bytes.NewBuffer(content), -1, minio.PutObjectOptions{PartSize: 8 << 20})
		s.requireNoError(err)
	}
	source := minio.CopySrcOptions{Bucket: s.bucket, Object: "stream"}
	suffix := minio.CopySrcOptions{Bucket: s.bucket, Object: "stream", MatchRange: true, End: 9}
	_, err = client.ComposeObject(ctx, minio.CopyDestOptions{Bucket: s.bucket, Object: "composed"}, source, suffix)
	s.requireNoError(err)
	expectObject("composed", append(content, content[:10]...))
	url, err := client.PresignedGetObject(ctx, s.bucket, promotedPrefix+"/"+smallFile, time.Hour, nil)
	s.requireNoError(err)
	s.expectDownload(url.String())
}
