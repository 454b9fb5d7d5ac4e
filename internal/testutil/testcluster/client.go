package testcluster

import (
	"crypto/tls"
	"net/http"
	"net/url"
	"testing"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
)

// NewTransport returns an HTTP transport that trusts the cluster's certificate authority.
func (c *Cluster) NewTransport() *http.Transport { return NewTransport(c.t, c.GetConfig()) }

// NewClient returns an S3 client of the root user for endpoint. It does not retry.
func (c *Cluster) NewClient(endpoint string) *minio.Client {
	return NewClient(c.t, c.GetConfig(), endpoint)
}

// NewTransport is Cluster.NewTransport for any deployment.
func NewTransport(t testing.TB, file *config.File) *http.Transport {
	t.Helper()
	roots, err := pki.LoadRoots(file.GetCertificateDirectory())
	if err != nil {
		t.Fatal(err)
	}
	transport := &http.Transport{
		TLSClientConfig:     &tls.Config{RootCAs: roots, MinVersion: tls.VersionTLS12},
		MaxIdleConnsPerHost: 64,
		DisableCompression:  true,
	}
	t.Cleanup(transport.CloseIdleConnections)
	return transport
}

// NewClient is Cluster.NewClient for any deployment.
func NewClient(t testing.TB, file *config.File, endpoint string) *minio.Client {
	t.Helper()
	address, err := url.Parse(endpoint)
	if err != nil {
		t.Fatal(err)
	}
	client, err := minio.New(address.Host, &minio.Options{
		Creds:      credentials.NewStaticV4(file.Root.AccessKey, file.Root.SecretKey, ""),
		Secure:     address.Scheme == "https",
		Region:     file.S3.Region,
		Transport:  NewTransport(t, file),
		MaxRetries: 1,
	})
	if err != nil {
		t.Fatal(err)
	}
	return client
}
