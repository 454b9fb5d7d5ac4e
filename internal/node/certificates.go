package node

import (
	"context"
	"crypto/tls"
	"crypto/x509"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// loadCertificates loads the node's certificates, and follows their files from then on.
func (n *Node) loadCertificates() (err error) {
	file := n.options.Config
	n.peerTLS, err = pki.NewReloader(func() (*tls.Config, error) {
		if n.options.TLS != nil {
			return n.options.TLS, nil
		}
		return file.LoadTLS(n.options.ID.String())
	}, n.options.Logger)
	if err == nil && n.self.S3Address != "" && file.S3.CertificateFile != "" {
		n.s3TLS, err = pki.NewReloader(file.LoadS3TLS, n.options.Logger)
	}
	return err
}

// getCertificateExpiries returns when each certificate in use expires.
func (n *Node) getCertificateExpiries() map[string]time.Time {
	expiries := map[string]time.Time{"node": n.peerTLS.GetExpiry(), "authority": n.peerTLS.GetAuthorityExpiry()}
	if n.s3TLS != nil {
		expiries["s3"] = n.s3TLS.GetExpiry()
	}
	return expiries
}

func (n *Node) handleGetAuthorityUse(_ context.Context, _ topology.NodeID, encoded []byte) (pki.AuthorityUse, error) {
	authority, err := x509.ParseCertificate(encoded)
	if err != nil {
		return pki.AuthorityUse{}, err
	}
	return n.transport.GetAuthorityUse(authority), nil
}
