package pki

import (
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"os"
	"path/filepath"
)

const authorityName = "ca"

// GetPaths returns the paths of the certificate and the private key of name.
func GetPaths(directory, name string) (certificatePath, keyPath string) {
	return filepath.Join(directory, name+".crt"), filepath.Join(directory, name+".key")
}

// GetAuthorityPath returns the path of the authority's certificate.
func GetAuthorityPath(directory string) string {
	path, _ := GetPaths(directory, authorityName)
	return path
}

// Save writes the authority's certificate and private key to directory.
func (a *Authority) Save(directory string) error {
	return savePair(directory, authorityName, a.certificate)
}

// SaveIdentity issues a mutual TLS certificate for identity and writes it to directory.
// The certificate also serves HTTPS on hosts.
func (a *Authority) SaveIdentity(directory, identity string, hosts ...string) error {
	certificate, err := a.issueIdentity(identity, hosts...)
	if err != nil {
		return err
	}
	return savePair(directory, identity, certificate)
}

// SaveServer issues an HTTPS certificate for hosts and writes it to directory under name.
func (a *Authority) SaveServer(directory, name string, hosts []string) error {
	certificate, err := a.issueServer(name, hosts)
	if err != nil {
		return err
	}
	return savePair(directory, name, certificate)
}

// LoadAuthority returns the authority that signs: the one that Authority.Save wrote, or its successor after ActivateSuccessor.
func LoadAuthority(directory string) (*Authority, error) {
	if successor, isSigning, err := LoadSuccessor(directory); isSigning || (err != nil && !errors.Is(err, ErrNoRotation)) {
		return successor, err
	}
	return loadAuthorityFiles(directory)
}

func loadAuthorityFiles(directory string) (*Authority, error) {
	certificate, err := tls.LoadX509KeyPair(GetPaths(directory, authorityName))
	if err != nil {
		return nil, fmt.Errorf("load the certificate authority: %w", err)
	}
	return &Authority{certificate}, nil
}

// LoadRoots returns a pool with the authority's certificate. It does not need the authority's key.
func LoadRoots(directory string) (*x509.CertPool, error) {
	path := GetAuthorityPath(directory)
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	if !roots.AppendCertsFromPEM(encoded) {
		return nil, fmt.Errorf("%s holds no PEM certificate", path)
	}
	return roots, nil
}

// LoadMutualTLS returns the configuration with which identity both dials and accepts connections.
func LoadMutualTLS(directory, identity string) (*tls.Config, error) {
	roots, err := LoadRoots(directory)
	if err != nil {
		return nil, err
	}
	certificatePath, keyPath := GetPaths(directory, identity)
	certificate, err := tls.LoadX509KeyPair(certificatePath, keyPath)
	if err != nil {
		return nil, fmt.Errorf("load the certificate of %s: %w", identity, err)
	}
	if _, err := certificate.Leaf.Verify(x509.VerifyOptions{DNSName: identity, Roots: roots}); err != nil {
		return nil, fmt.Errorf("verify %s: %w", certificatePath, err)
	}
	return newMutualTLS(certificate, roots), nil
}

func savePair(directory, name string, certificate tls.Certificate) error {
	key, err := x509.MarshalPKCS8PrivateKey(certificate.PrivateKey)
	if err != nil {
		return err
	}
	certificatePath, keyPath := GetPaths(directory, name)
	return errors.Join(writePEM(certificatePath, "CERTIFICATE", certificate.Leaf.Raw), writePEM(keyPath, "PRIVATE KEY", key))
}

func writePEM(path, blockType string, content []byte) error {
	return os.WriteFile(path, pem.EncodeToMemory(&pem.Block{Type: blockType, Bytes: content}), 0o600)
}
