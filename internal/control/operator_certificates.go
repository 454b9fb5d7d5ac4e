package control

import (
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/release"
)

// OperatorCertificates only announces expiries. A certificate needs no registration to be accepted.

const (
	// CertificateWarningPeriod is how long before its expiry a certificate is reported. It is part of the control log's format.
	CertificateWarningPeriod = 21 * 24 * time.Hour
	// maxCertificateCount bounds OperatorCertificates, which every message with a Configuration carries. A merge may exceed it.
	maxCertificateCount = 1000
)

// RegisterCertificates adds to OperatorCertificates, and drops those that need no warning any more.
type RegisterCertificates struct {
	Certificates []pki.OperatorIdentity
}

// GetClusterVersion implements release.VersionedCommand.
func (RegisterCertificates) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (r RegisterCertificates) apply(c *Configuration, now time.Time) error {
	c.addCertificates(r.Certificates)
	latest := c.listLatestCertificates()
	c.OperatorCertificates = slices.DeleteFunc(c.OperatorCertificates, func(certificate pki.OperatorIdentity) bool {
		isLatest := slices.ContainsFunc(latest, certificate.HasSameSerial)
		return certificate.IsRevokedBy(c.CertificateRevocations...) || (certificate.ExpiresAt.Before(now) && !isLatest)
	})
	if len(c.OperatorCertificates) > maxCertificateCount {
		return newInvalidError("the limit of %d registered certificates is reached", maxCertificateCount)
	}
	return nil
}

func (c *Configuration) addCertificates(certificates []pki.OperatorIdentity) {
	for _, certificate := range certificates {
		if !slices.ContainsFunc(c.OperatorCertificates, certificate.HasSameSerial) {
			c.OperatorCertificates = append(c.OperatorCertificates, certificate)
		}
	}
}

// listLatestCertificates returns the certificate of each name that expires last, among those that are not revoked.
// It ignores one that was issued for at most CertificateWarningPeriod, which is meant to expire.
func (c *Configuration) listLatestCertificates() (latest []pki.OperatorIdentity) {
	indexByName := map[string]int{}
	for _, certificate := range c.OperatorCertificates {
		switch index, found := indexByName[certificate.Name]; {
		case certificate.IsRevokedBy(c.CertificateRevocations...) || certificate.ExpiresAt.Sub(certificate.IssuedAt) <= CertificateWarningPeriod:
		case !found:
			indexByName[certificate.Name], latest = len(latest), append(latest, certificate)
		case certificate.ExpiresAt.After(latest[index].ExpiresAt):
			latest[index] = certificate
		}
	}
	return latest
}

// GetOperatorExpiries returns, by name, when each operator will be left without a registered certificate.
func (c *Configuration) GetOperatorExpiries() map[string]time.Time {
	expiries := map[string]time.Time{}
	for _, certificate := range c.listLatestCertificates() {
		expiries[certificate.Name] = certificate.ExpiresAt
	}
	return expiries
}
