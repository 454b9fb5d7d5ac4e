package transport

import (
	"context"
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/network/pki"
)

// authorityCheckInterval bounds how long a connection outlives the authority of its peer's certificate.
const authorityCheckInterval = 5 * time.Second

// ErrRevoked answers every request that is made with a revoked operator certificate.
var ErrRevoked = NewError(1, "the operator certificate is revoked")

// Credential describes the other end of a connection.
type Credential struct {
	Certificate *x509.Certificate
	Address     string
}

type operatorContextKey struct{}

// GetOperator returns the sender of the request whose context is ctx, or nil if that is a node.
func GetOperator(ctx context.Context) *Credential {
	credential, _ := ctx.Value(operatorContextKey{}).(*Credential)
	return credential
}

// GetCertificate returns the certificate that the transport presents.
func (t *Transport) GetCertificate() *x509.Certificate { return t.newTLSConfig().Certificates[0].Leaf }

// SetRevocations replaces the revocations of operator certificates. They also apply to open connections.
func (t *Transport) SetRevocations(revocations []pki.Revocation) { t.revocations.Store(&revocations) }

// getOperator returns nil unless an operator's connection carried r.
func (r *Request) getOperator() *Credential {
	if r.From != Operator || r.connection == nil {
		return nil
	}
	return r.connection.credential.Load()
}

func (r *Request) hasRevokedCertificate() bool {
	operator := r.getOperator()
	return operator != nil && pki.IsRevoked(operator.Certificate, *r.transport.revocations.Load())
}

// closeUntrustedConnections closes the connections that were authenticated by an authority which is no longer trusted.
func (t *Transport) closeUntrustedConnections() {
	verifiedRoots := map[*connection]*x509.CertPool{}
	for wait.Sleep(t.context, authorityCheckInterval) == nil {
		roots, previous := t.options.GetRenewedTLS().RootCAs, verifiedRoots
		verifiedRoots = map[*connection]*x509.CertPool{}
		for _, c := range t.listConnections() {
			credential := c.credential.Load()
			if credential == nil {
				continue
			}
			if verifiedRoots[c] = roots; roots.Equal(previous[c]) {
				continue
			}
			_, err := credential.Certificate.Verify(x509.VerifyOptions{Roots: roots})
			if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
				c.close(fmt.Errorf("the peer's certificate is no longer trusted: %w", err))
			}
		}
	}
}
