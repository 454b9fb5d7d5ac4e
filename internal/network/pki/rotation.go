package pki

import (
	"bytes"
	"crypto/rand"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
)

// successorName names the files of the next authority during a rotation. Meanwhile
// the authority's certificate file holds both certificates, the signing one first.
const successorName = "next-ca"

// ErrNoSuccessor means that no rotation of the authority has begun.
var ErrNoSuccessor = errors.New("no next authority is trusted")

// TrustSuccessor creates the next authority, unless directory has one, and adds it to the trusted ones.
func (a *Authority) TrustSuccessor(directory, deploymentID string) error {
	successor, err := tls.LoadX509KeyPair(GetPaths(directory, successorName))
	if errors.Is(err, fs.ErrNotExist) {
		var created *Authority
		if created, err = NewAuthority(deploymentID + " " + rand.Text()[:8]); err == nil {
			successor, err = created.certificate, savePair(directory, successorName, created.certificate)
		}
	}
	if err != nil || a.isTrusting(successor.Leaf.Raw) {
		return err
	}
	return writePEM(GetAuthorityPath(directory), "CERTIFICATE", append(a.certificate.Certificate, successor.Leaf.Raw)...)
}

func (a *Authority) isTrusting(encoded []byte) bool {
	return slices.ContainsFunc(a.certificate.Certificate, func(trusted []byte) bool { return bytes.Equal(trusted, encoded) })
}

// ActivateSuccessor makes the next authority the signing one, and returns it. a stays trusted.
func (a *Authority) ActivateSuccessor(directory string) (*Authority, error) {
	successor, err := a.loadSuccessor(directory)
	if err != nil || successor.Leaf.Equal(a.certificate.Leaf) {
		return a, err
	}
	successor.Certificate = append(successor.Certificate, a.certificate.Leaf.Raw)
	return &Authority{successor}, savePair(directory, authorityName, successor)
}

func (a *Authority) loadSuccessor(directory string) (tls.Certificate, error) {
	successor, err := tls.LoadX509KeyPair(GetPaths(directory, successorName))
	if errors.Is(err, fs.ErrNotExist) || err == nil && !a.isTrusting(successor.Leaf.Raw) {
		err = ErrNoSuccessor
	}
	return successor, err
}

// RetirePredecessor ends a rotation, provided that the next authority has issued the certificates of identities.
func (a *Authority) RetirePredecessor(directory string, identities []string) error {
	successor, err := a.loadSuccessor(directory)
	if err != nil {
		return err
	}
	for _, identity := range identities {
		certificate, err := tls.LoadX509KeyPair(GetPaths(directory, identity))
		if err != nil {
			return err
		}
		if certificate.Leaf.CheckSignatureFrom(successor.Leaf) != nil {
			return fmt.Errorf("the next authority has not reissued the certificate of %s", identity)
		}
	}
	if err := savePair(directory, authorityName, successor); err != nil {
		return err
	}
	certificatePath, keyPath := GetPaths(directory, successorName)
	return errors.Join(os.Remove(certificatePath), os.Remove(keyPath))
}
