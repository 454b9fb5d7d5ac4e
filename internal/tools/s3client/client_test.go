package s3client

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	miniosigner "github.com/minio/minio-go/v7/pkg/signer"
)

var testCredentials = Credentials{AccessKeyID: "KEY", SecretAccessKey: "secret", Region: "eu-west-1"}

func startServer(t *testing.T, handler http.HandlerFunc) (*httptest.Server, *Client) {
	t.Helper()
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := New(server.URL, Options{Credentials: testCredentials, Timeout: time.Minute})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(client.CloseIdleConnections)
	return server, client
}

func TestSignatureMatchesAnotherImplementation(t *testing.T) {
	request := Request{Method: http.MethodPut, Bucket: "bucket", Key: "a b/#%+?:é//", Query: "acl=", Headers: []Header{{"x-amz-acl", "private"}}}
	reference := httptest.NewRequest(http.MethodPut, "http://host/bucket/"+EscapePath(request.Key)+"?acl=", nil)
	reference.Header.Set("x-amz-acl", "private")
	reference.Header.Set("x-amz-content-sha256", "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855")
	reference = miniosigner.SignV4(*reference, testCredentials.AccessKeyID, testCredentials.SecretAccessKey, "", testCredentials.Region)
	signedAt, err := time.Parse("20060102T150405Z", reference.Header.Get("x-amz-date"))
	if err != nil {
		t.Fatal(err)
	}
	header := (&signer{host: "host", credentials: testCredentials}).appendSignedHeader(nil, &request, signedAt)
	if expected := "authorization: " + reference.Header.Get("authorization") + "\r\n"; !strings.Contains(string(header), expected) {
		t.Errorf("header %q does not contain %q", header, expected)
	}
}

func TestBodiesSurviveAReusedConnection(t *testing.T) {
	_, client := startServer(t, func(writer http.ResponseWriter, request *http.Request) {
		body, _ := io.ReadAll(request.Body)
		_, _ = writer.Write(body) // Large bodies are chunked.
	})
	var response Response
	for _, size := range []int{0, 100, 100_000, 100} {
		body := bytes.Repeat([]byte{'x'}, size)
		for _, request := range []Request{{Body: body}, {Stream: bytes.NewReader(body), StreamSize: int64(size)}} {
			request.Method, request.Bucket = http.MethodPut, "bucket"
			if err := client.Do(&request, &response); err != nil || !bytes.Equal(response.Body, body) {
				t.Fatalf("size %d: received %d bytes, error %v", size, len(response.Body), err)
			}
		}
	}
}

func TestFailuresAreClassifiedAndNotRetried(t *testing.T) {
	var requestCount atomic.Int32
	server, client := startServer(t, func(http.ResponseWriter, *http.Request) {
		requestCount.Add(1)
		panic(http.ErrAbortHandler)
	})
	request := Request{Method: http.MethodGet, Bucket: "bucket"}
	if err := client.Do(&request, new(Response)); err == nil || errors.Is(err, ErrNotSent) || requestCount.Load() != 1 {
		t.Errorf("aborted request: error %v after %d requests, expected an unknown outcome after 1", err, requestCount.Load())
	}
	server.Close()
	if err := client.Do(&request, new(Response)); !errors.Is(err, ErrNotSent) {
		t.Errorf("closed server: error %v, expected ErrNotSent", err)
	}
}
