package pki

import (
	"crypto/x509"
	"errors"
	"os"
	"testing"
)

func saveDeployment(t *testing.T) (directory string) {
	t.Helper()
	directory = t.TempDir()
	authority, err := NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	if err := errors.Join(authority.Save(directory), authority.SaveIdentity(directory, "a0")); err != nil {
		t.Fatal(err)
	}
	return directory
}

func TestLoadMutualTLSChecksNameAndAuthority(t *testing.T) {
	directory := saveDeployment(t)
	configuration, err := LoadMutualTLS(directory, "a0")
	if err != nil || configuration.Certificates[0].Leaf.Subject.CommonName != "a0" {
		t.Fatalf("LoadMutualTLS = %+v, %v", configuration, err)
	}

	other := saveDeployment(t)
	if err := os.Rename(GetAuthorityPath(saveDeployment(t)), GetAuthorityPath(other)); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadMutualTLS(other, "a0"); !errors.As(err, new(x509.UnknownAuthorityError)) {
		t.Errorf("LoadMutualTLS with another deployment's authority = %v", err)
	}

	if err := savePair(directory, "a1", configuration.Certificates[0]); err != nil {
		t.Fatal(err)
	}
	if _, err := LoadMutualTLS(directory, "a1"); !errors.As(err, new(x509.HostnameError)) {
		t.Errorf("LoadMutualTLS with another node's certificate = %v", err)
	}
}

func TestServerCertificateCannotAuthenticateClient(t *testing.T) {
	authority, err := NewAuthority("test")
	if err != nil {
		t.Fatal(err)
	}
	certificate, err := authority.issueServer("s3", []string{"127.0.0.1"})
	if err != nil {
		t.Fatal(err)
	}
	options := x509.VerifyOptions{Roots: x509.NewCertPool(), DNSName: "127.0.0.1"}
	options.Roots.AddCert(authority.certificate.Leaf)
	if _, err := certificate.Leaf.Verify(options); err != nil {
		t.Error(err)
	}
	options.KeyUsages = []x509.ExtKeyUsage{x509.ExtKeyUsageClientAuth}
	if _, err := certificate.Leaf.Verify(options); err == nil {
		t.Error("the HTTPS certificate is valid for client authentication")
	}
}
