package pki

import (
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
)

// During a rotation, the next authority's certificate and key are in one file, whose name says whether that
// authority already signs. So each step commits with one rename or removal, and can be repeated after a crash.
const (
	trustedSuccessorFile = "ca-trusted.pem"
	signingSuccessorFile = "ca-signing.pem"
)

// ErrNoRotation means that no rotation of the authority is in progress.
var ErrNoRotation = errors.New("no rotation of the certificate authority is in progress")

// LoadSuccessor returns the next authority of a rotation in directory, and whether it already signs.
func LoadSuccessor(directory string) (successor *Authority, isSigning bool, err error) {
	for _, name := range []string{signingSuccessorFile, trustedSuccessorFile} {
		path := filepath.Join(directory, name)
		if certificate, err := tls.LoadX509KeyPair(path, path); err == nil {
			return &Authority{certificate}, name == signingSuccessorFile, nil
		} else if !errors.Is(err, fs.ErrNotExist) {
			return nil, false, fmt.Errorf("load %s: %w", path, err)
		}
	}
	return nil, false, ErrNoRotation
}

// TrustSuccessor creates the next authority, unless directory has one, and adds its certificate to the file of trusted ones.
func TrustSuccessor(directory, deploymentID string) error {
	current, err := loadAuthorityFiles(directory)
	if err != nil {
		return err
	}
	successor, _, err := LoadSuccessor(directory)
	if errors.Is(err, ErrNoRotation) {
		successor, err = createSuccessor(directory, deploymentID)
	}
	if err != nil {
		return err
	}
	return replaceFile(GetAuthorityPath(directory), slices.Concat(current.encodeCertificate(), successor.encodeCertificate()))
}

func createSuccessor(directory, deploymentID string) (*Authority, error) {
	successor, err := NewAuthority(deploymentID + " " + rand.Text()[:8])
	if err != nil {
		return nil, err
	}
	key, err := successor.encodeKey()
	if err != nil {
		return nil, err
	}
	return successor, replaceFile(filepath.Join(directory, trustedSuccessorFile), slices.Concat(successor.encodeCertificate(), key))
}

// ActivateSuccessor makes LoadAuthority return the next authority. It returns the previous one, which stays trusted.
func ActivateSuccessor(directory string) (previous *Authority, err error) {
	_, isSigning, err := LoadSuccessor(directory)
	if err == nil && !isSigning {
		err = os.Rename(filepath.Join(directory, trustedSuccessorFile), filepath.Join(directory, signingSuccessorFile))
	}
	if err != nil {
		return nil, err
	}
	return loadAuthorityFiles(directory)
}

// RetirePredecessor makes the next authority, which must already sign, the only one in directory.
func RetirePredecessor(directory string) error {
	successor, isSigning, err := LoadSuccessor(directory)
	if err != nil {
		return err
	} else if !isSigning {
		return errors.New("the next authority has issued no certificate yet")
	}
	key, err := successor.encodeKey()
	if err != nil {
		return err
	}
	certificatePath, keyPath := GetPaths(directory, authorityName)
	if err := errors.Join(replaceFile(keyPath, key), replaceFile(certificatePath, successor.encodeCertificate())); err != nil {
		return err
	}
	return os.Remove(filepath.Join(directory, signingSuccessorFile))
}

// GetCertificate returns the authority's own certificate.
func (a *Authority) GetCertificate() *x509.Certificate { return a.certificate.Leaf }

func (a *Authority) encodeCertificate() []byte {
	return pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: a.certificate.Leaf.Raw})
}

func (a *Authority) encodeKey() ([]byte, error) {
	key, err := x509.MarshalPKCS8PrivateKey(a.certificate.PrivateKey)
	return pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: key}), err
}

// replaceFile is atomic, and leaves the file readable only by its owner.
func replaceFile(path string, content []byte) error {
	file, err := os.OpenFile(path+".tmp", os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(file.Name(), path)
}

// AuthorityUse says how far one process has adopted an authority.
type AuthorityUse struct {
	IsTrusted bool `json:"is_trusted"`
	IsIssuer  bool `json:"is_issuer"` // Of the process's own certificate.
	// IsExclusive means that the process trusts no other authority.
	IsExclusive bool `json:"is_exclusive"`
}

// GetAuthorityUse examines a configuration from LoadMutualTLS.
func GetAuthorityUse(config *tls.Config, authority *x509.Certificate) AuthorityUse {
	_, err := authority.Verify(x509.VerifyOptions{Roots: config.RootCAs})
	exclusive := x509.NewCertPool()
	exclusive.AddCert(authority)
	return AuthorityUse{IsTrusted: err == nil, IsIssuer: config.Certificates[0].Leaf.CheckSignatureFrom(authority) == nil, IsExclusive: exclusive.Equal(config.RootCAs)}
}
