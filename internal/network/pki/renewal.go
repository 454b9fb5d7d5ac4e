package pki

import (
	"cmp"
	"crypto/rand"
	"crypto/x509"
	"errors"
	"fmt"
	"time"
)

// Renew extends the authority's validity and writes its certificate to directory. Its name and key
// stay, so the old and the new certificate both verify everything that it has issued or will issue.
func (a *Authority) Renew(directory string) error {
	if _, _, err := LoadSuccessor(directory); !errors.Is(err, ErrNoRotation) {
		return cmp.Or(err, errors.New("a rotation of the certificate authority is in progress; finish it instead"))
	}
	template := *a.certificate.Leaf
	template.SerialNumber, template.NotAfter = nil, time.Now().Add(validity)
	encoded, err := x509.CreateCertificate(rand.Reader, &template, &template, template.PublicKey, a.certificate.PrivateKey)
	if err != nil {
		return fmt.Errorf("sign the certificate of the authority: %w", err)
	}
	return writePEM(GetAuthorityPath(directory), "CERTIFICATE", encoded)
}

// HasIssued reports whether the authority signed certificate.
func (a *Authority) HasIssued(certificate *x509.Certificate) bool {
	return certificate.CheckSignatureFrom(a.certificate.Leaf) == nil
}
