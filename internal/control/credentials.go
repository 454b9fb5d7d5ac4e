package control

import (
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/release"
)

// RevokeCertificates adds to CertificateRevocations.
type RevokeCertificates struct {
	Revocations []pki.Revocation
}

// GetClusterVersion implements release.VersionedCommand.
func (RevokeCertificates) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (r RevokeCertificates) apply(c *Configuration, _ time.Time) error {
	for _, revocation := range r.Revocations {
		if err := pki.CheckOperatorName(revocation.OperatorName); err != nil {
			return newInvalidError("%v", err)
		}
		if !slices.Contains(c.CertificateRevocations, revocation) {
			c.CertificateRevocations = append(c.CertificateRevocations, revocation)
		}
	}
	return nil
}

// ReencryptSecrets replaces PreviousKeyID by SecretsKeyID, and the ciphertexts of those Keys that still exist.
type ReencryptSecrets struct {
	PreviousKeyID, SecretsKeyID string
	Keys                        []AccessKey
	IsLast                      bool // No secret is left under another key.
}

// GetClusterVersion implements release.VersionedCommand.
func (ReencryptSecrets) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (r ReencryptSecrets) apply(c *Configuration, _ time.Time) error {
	switch {
	case c.SecretsKeyID == "" || c.HasPlaintextSecrets():
		return fmt.Errorf("%w: the nodes have not encrypted every secret key yet", ErrConflict)
	case r.SecretsKeyID == "" || c.SecretsKeyID != r.PreviousKeyID && c.SecretsKeyID != r.SecretsKeyID:
		return newSecretsKeyError(r.SecretsKeyID, c)
	}
	c.SecretsKeyID = r.SecretsKeyID
	c.replaceCiphertexts(r.Keys)
	if r.IsLast {
		c.ReencryptionRevision = c.CatalogRevision
	}
	return nil
}
