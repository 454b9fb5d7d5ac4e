package control

import (
	"fmt"
	"reflect"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// A forced failover forks the control state. A node of the replaced group merges its Configuration into
// the new group before it adopts that group's. Merges are idempotent, and their order does not matter.

// PlanMerge returns the next commands that merge c into next, which is of
// a later generation. Unless isComplete, the caller plans again from their result. c may lack its Catalog.
func (c *Configuration) PlanMerge(next *Configuration) (commands []Command, isComplete bool) {
	switch {
	case next.ClusterVersion < c.ClusterVersion:
		return []Command{RaiseClusterVersion{Revision: next.Revision, Version: c.ClusterVersion}}, false
	case next.ClusterVersion < release.VersionKeyUnits:
		return c.FindLostBuckets(next).PlanCommands(next)
	case c.Catalog == nil:
		return []Command{MergeConfiguration{Replaced: c}}, true
	}
	if commands := c.planCatalogMerge(next); len(commands) > 0 {
		return commands, false
	}
	return []Command{MergeConfiguration{Replaced: c, IsCatalogMerged: true}}, true
}

// MergeConfiguration merges all but the catalog of a replaced control group.
type MergeConfiguration struct {
	Replaced        *Configuration
	IsCatalogMerged bool
}

// GetClusterVersion implements release.VersionedCommand.
func (MergeConfiguration) GetClusterVersion() release.ClusterVersion { return release.VersionKeyUnits }

func (m MergeConfiguration) apply(c *Configuration, now time.Time) error {
	replaced, err := m.Replaced.clone()
	if err != nil {
		return err
	}
	if err := c.checkGeneration(len(replaced.Forks) + 1); err != nil {
		return err
	}
	for field, value := range reflect.ValueOf(&c.Settings).Elem().Fields() {
		if c.takeRegister(replaced, makeSettingRegister(field.Name)) {
			value.Set(reflect.ValueOf(replaced.Settings).FieldByIndex(field.Index))
		}
	}
	c.HasServed = c.HasServed || replaced.HasServed
	c.IsEncrypted = c.IsEncrypted || replaced.IsEncrypted
	for _, site := range topology.Clusters {
		c.mergeCluster(replaced, site)
	}
	c.mergeWitness(replaced)
	c.mergeNotificationTargets(replaced)
	c.mergeImports(replaced)
	if c.takeRegister(replaced, encryptionKeyRegister) {
		c.EncryptionKeyID = replaced.EncryptionKeyID
	}
	c.addRevocations(replaced.CertificateRevocations...)
	c.addCertificates(replaced.OperatorCertificates)
	c.recordForcedConflicts(replaced, now)
	if m.IsCatalogMerged {
		c.MergedRevisions = c.MergedRevisions.addRevisions(replaced.getHistory()...)
	}
	return nil
}

func (c *Configuration) checkGeneration(generation int) error {
	if len(c.Forks) < generation {
		return fmt.Errorf("%w: this control group precedes generation %d", ErrConflict, generation)
	}
	return nil
}
