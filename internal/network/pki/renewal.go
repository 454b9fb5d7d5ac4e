package pki

import (
	"crypto/rand"
	"crypto/x509"
	"fmt"
	"time"
)

// Renew extends the authority's validity and writes its certificate to directory. Its name and key
// stay, so the old and the new certificate both verify everything that it has issued or will issue.
func (a *Authority) Renew(directory string) error {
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
