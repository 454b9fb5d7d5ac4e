// Package pki issues and loads the certificates of a deployment.
//
// An identity is a node name or Operator. Its certificate carries it as the common name and as a
// DNS name, so a client verifies a node by setting ServerName to the node's name.
package pki

import (
	"crypto/ecdsa"
	"crypto/elliptic"
	"crypto/rand"
	"crypto/tls"
	"crypto/x509"
	"crypto/x509/pkix"
	"fmt"
	"net"
	"time"
)

// Operator is the identity of the administrative commands.
const Operator = "operator"

const (
	validity = 10 * 365 * 24 * time.Hour
	// backdating lets a host whose clock is behind accept a new certificate.
	backdating = 24 * time.Hour
)

// Authority is the certificate authority of one deployment.
type Authority struct {
	certificate tls.Certificate
}

// NewAuthority generates a self-signed authority.
func NewAuthority(deploymentID string) (*Authority, error) {
	certificate, err := createCertificate(&x509.Certificate{
		Subject:               pkix.Name{CommonName: "epochstore " + deploymentID},
		KeyUsage:              x509.KeyUsageCertSign | x509.KeyUsageCRLSign,
		IsCA:                  true,
		MaxPathLenZero:        true,
		BasicConstraintsValid: true,
	}, nil)
	return &Authority{certificate}, err
}

// NewMutualTLS issues a certificate for identity and returns its configuration without writing a file.
func (a *Authority) NewMutualTLS(identity string) (*tls.Config, error) {
	certificate, err := a.issueIdentity(identity)
	if err != nil {
		return nil, err
	}
	roots := x509.NewCertPool()
	roots.AddCert(a.certificate.Leaf)
	return newMutualTLS(certificate, roots), nil
}

func newMutualTLS(certificate tls.Certificate, roots *x509.CertPool) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{certificate},
		RootCAs:      roots,
		ClientCAs:    roots,
		ClientAuth:   tls.RequireAndVerifyClientCert,
		MinVersion:   tls.VersionTLS13,
	}
}

func newIdentityTemplate(identity string) *x509.Certificate {
	return &x509.Certificate{
		Subject:     pkix.Name{CommonName: identity},
		DNSNames:    []string{identity},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth, x509.ExtKeyUsageClientAuth},
	}
}

func (a *Authority) issueIdentity(identity string, hosts ...string) (tls.Certificate, error) {
	template := newIdentityTemplate(identity)
	addHosts(template, hosts)
	return createCertificate(template, &a.certificate)
}

// issueServer issues an HTTPS certificate, which cannot authenticate a client.
func (a *Authority) issueServer(name string, hosts []string) (tls.Certificate, error) {
	template := &x509.Certificate{
		Subject:     pkix.Name{CommonName: name},
		KeyUsage:    x509.KeyUsageDigitalSignature,
		ExtKeyUsage: []x509.ExtKeyUsage{x509.ExtKeyUsageServerAuth},
	}
	addHosts(template, hosts)
	return createCertificate(template, &a.certificate)
}

func addHosts(template *x509.Certificate, hosts []string) {
	for _, host := range hosts {
		if address := net.ParseIP(host); address != nil {
			template.IPAddresses = append(template.IPAddresses, address)
		} else {
			template.DNSNames = append(template.DNSNames, host)
		}
	}
}

// createCertificate generates a key and signs template with issuer, or with that key if issuer is nil.
func createCertificate(template *x509.Certificate, issuer *tls.Certificate) (tls.Certificate, error) {
	key, err := ecdsa.GenerateKey(elliptic.P256(), rand.Reader)
	if err != nil {
		return tls.Certificate{}, err
	}
	if issuer == nil {
		issuer = &tls.Certificate{Leaf: template, PrivateKey: key}
	}
	template.NotBefore = time.Now().Add(-backdating)
	if template.NotAfter.IsZero() {
		template.NotAfter = time.Now().Add(validity)
	}
	encoded, err := x509.CreateCertificate(rand.Reader, template, issuer.Leaf, key.Public(), issuer.PrivateKey)
	if err != nil {
		return tls.Certificate{}, fmt.Errorf("sign the certificate of %s: %w", template.Subject.CommonName, err)
	}
	leaf, err := x509.ParseCertificate(encoded)
	return tls.Certificate{Certificate: [][]byte{encoded}, PrivateKey: key, Leaf: leaf}, err
}
