package control

import (
	"fmt"
	"reflect"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// RegisterName names a part of a Configuration that a merge takes as a whole, from the control group that changed it last.
type RegisterName string

func makeSettingRegister(field string) RegisterName { return RegisterName("setting/" + field) }

func makeClusterRegister(site topology.Site) RegisterName {
	return RegisterName(fmt.Sprintf("cluster/%s", site))
}

func makeShardRegister(site topology.Site, shard topology.ShardID) RegisterName {
	return RegisterName(fmt.Sprintf("shard/%s/%d", site, shard))
}

func makeDiskRegister(disk Disk) RegisterName {
	return RegisterName(fmt.Sprintf("disk/%s/%s", disk.ID.GetNode(), disk.Directory))
}

// formatTopologyRegisters returns a comparable form of the value of each register but the settings.
func (c *Configuration) formatTopologyRegisters() map[RegisterName]string {
	values := map[RegisterName]string{}
	for site, cluster := range c.Clusters {
		values[makeClusterRegister(site)] = fmt.Sprint(cluster.InitialPlacement)
		for index, replicas := range cluster.Placement {
			shard := topology.ShardID(index)
			values[makeShardRegister(site, shard)] = fmt.Sprint(replicas, cluster.Departing[shard], cluster.Restores[shard])
		}
	}
	for _, disk := range c.Disks {
		values[makeDiskRegister(disk)] = fmt.Sprint(disk)
	}
	return values
}

// recordTopologyChanges records the registers in which c, during a command, differs from previous.
// A register that a merge has taken keeps the revision of its original change.
func (c *Configuration) recordTopologyChanges(previous *Configuration) {
	before, after := previous.formatTopologyRegisters(), c.formatTopologyRegisters()
	for _, values := range []map[RegisterName]string{before, after} {
		for name := range values {
			if before[name] != after[name] && c.ChangeRevisions[name] == previous.ChangeRevisions[name] {
				c.recordChange(name)
			}
		}
	}
}

// recordSettingChanges records each setting that change names, even if it keeps its value.
func (c *Configuration) recordSettingChanges(change ChangeSettings) {
	for field, value := range reflect.ValueOf(change).Fields() {
		if !value.IsNil() {
			c.recordChange(makeSettingRegister(field.Name))
		}
	}
}

// recordChange records that the command being applied changes a register.
func (c *Configuration) recordChange(name RegisterName) {
	if c.ClusterVersion >= release.VersionKeyUnits {
		c.raiseChangeRevision(name, c.Revision+1)
	}
}

// raiseChangeRevision records a change of a register at revision, and reports whether that is its latest.
func (c *Configuration) raiseChangeRevision(name RegisterName, revision uint64) bool {
	if revision <= c.ChangeRevisions[name] {
		return false
	}
	if c.ChangeRevisions == nil {
		c.ChangeRevisions = map[RegisterName]uint64{}
	}
	c.ChangeRevisions[name] = revision
	return true
}

// takeRegister reports whether replaced has the later change of a register. The caller must then copy its value.
func (c *Configuration) takeRegister(replaced *Configuration, name RegisterName) bool {
	return c.raiseChangeRevision(name, replaced.ChangeRevisions[name])
}
