package transport

import (
	"crypto/x509"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/base/wait"
)

// authorityCheckInterval bounds how long a connection outlives the authority of its peer's certificate.
const authorityCheckInterval = 5 * time.Second

// closeUntrustedConnections closes the connections whose peers an authority has certified that Options.GetRenewedTLS no longer trusts.
func (t *Transport) closeUntrustedConnections() {
	verifiedRoots := map[*connection]*x509.CertPool{}
	for wait.Sleep(t.context, authorityCheckInterval) == nil {
		roots, previous := t.options.GetRenewedTLS().RootCAs, verifiedRoots
		verifiedRoots = map[*connection]*x509.CertPool{}
		for _, c := range t.listConnections() {
			certificate := c.peerCertificate.Load()
			if certificate == nil {
				continue
			}
			if verifiedRoots[c] = roots; roots.Equal(previous[c]) {
				continue
			}
			_, err := certificate.Verify(x509.VerifyOptions{Roots: roots})
			if _, isUntrusted := errors.AsType[x509.UnknownAuthorityError](err); isUntrusted {
				c.close(fmt.Errorf("the peer's certificate is no longer trusted: %w", err))
			}
		}
	}
}
