package config

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestS3CertificateNamesAddedNode(t *testing.T) {
	file := createExample(t)
	if err := file.AddNode(NewNode(file.GetUnusedID(topology.ClusterA), "a3.example.com", DefaultPort, "rack1")); err != nil {
		t.Fatal(err)
	}
	serverTLS, err := file.LoadS3TLS()
	if err == nil {
		err = serverTLS.Certificates[0].Leaf.VerifyHostname("a3.example.com")
	}
	if err != nil {
		t.Fatal(err)
	}
}

func TestRenewalKeepsS3CertificateOfAnotherAuthority(t *testing.T) {
	file := createExample(t)
	other, err := pki.NewAuthority("other")
	if err := errors.Join(err, other.SaveServer(file.GetCertificateDirectory(), S3Identity, nil)); err != nil {
		t.Fatal(err)
	}
	path := file.resolvePath(file.S3.KeyFile)
	original := readFile(t, path)
	if err := file.RenewCertificates(); err != nil || readFile(t, path) != original {
		t.Fatalf("RenewCertificates returned %v or replaced %s", err, path)
	}
}
