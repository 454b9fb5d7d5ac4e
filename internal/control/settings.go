package control

import (
	"cmp"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// Settings holds the options that an operator can change at run time.
type Settings struct {
	// AutomaticFailover promotes a healthy standby when the primary stops serving.
	AutomaticFailover bool `json:"automatic_failover"`
	// RepairDelay is how long a node is unreachable before its replicas and its
	// control vote are moved to other nodes.
	RepairDelay time.Duration `json:"repair_delay"`
	// MinDrainRate is the rate, in small objects per second and node, below which
	// a drain is not paced, whatever it does to the latency of users.
	MinDrainRate int `json:"min_drain_rate"`
	// MaxFailoverLag is zero until an operator sets it. Read it with GetMaxFailoverLag.
	MaxFailoverLag time.Duration `json:"max_failover_lag,omitempty"`
	// Retention is zero until an operator sets it. Read it with GetRetention.
	Retention time.Duration `json:"retention,omitempty"`
	// ErasureDeadline is zero until an operator sets it. Read it with GetErasureDeadline.
	ErasureDeadline time.Duration `json:"erasure_deadline,omitempty"`
	// DefaultConsistency is that of new buckets. It is empty until an operator sets it. Read it with GetDefaultConsistency.
	DefaultConsistency Consistency `json:"default_consistency,omitempty"`
	// StaleCacheLifetime is zero until an operator sets it. Read it with GetStaleCacheLifetime.
	StaleCacheLifetime time.Duration `json:"stale_cache_lifetime,omitempty"`
}

// ChangeSettings sets the fields of Settings that are not nil.
type ChangeSettings struct {
	AutomaticFailover *bool
	RepairDelay       *time.Duration
	MinDrainRate      *int
	Retention         *time.Duration
	MaxFailoverLag    *time.Duration
	ErasureDeadline   *time.Duration

	DefaultConsistency *Consistency   `json:",omitempty"`
	StaleCacheLifetime *time.Duration `json:",omitempty"`
}

// GetClusterVersion implements release.VersionedCommand.
func (s ChangeSettings) GetClusterVersion() release.ClusterVersion {
	if s.DefaultConsistency != nil || s.StaleCacheLifetime != nil {
		return release.VersionSettledKeys
	}
	return release.VersionInitial
}

func (s ChangeSettings) apply(c *Configuration, _ time.Time) error {
	c.recordSettingChanges(s)
	if s.AutomaticFailover != nil {
		c.Settings.AutomaticFailover = *s.AutomaticFailover
	}
	if s.DefaultConsistency != nil {
		if err := s.DefaultConsistency.Validate(); err != nil {
			return err
		}
		c.Settings.DefaultConsistency = *s.DefaultConsistency
	}
	return cmp.Or(
		changeSetting(&c.Settings.RepairDelay, s.RepairDelay, minRepairDelay, "repair delay %v is below the minimum of %v"),
		changeSetting(&c.Settings.MinDrainRate, s.MinDrainRate, DefaultMinDrainRate, "minimum drain rate %d is below %d"),
		changeSetting(&c.Settings.Retention, s.Retention, time.Second, "retention %v is below %v"),
		changeSetting(&c.Settings.ErasureDeadline, s.ErasureDeadline, MinErasureDeadline, "erasure deadline %v is below %v"),
		changeSetting(&c.Settings.StaleCacheLifetime, s.StaleCacheLifetime, time.Second, "stale cache lifetime %v is below %v"),
		changeSetting(&c.Settings.MaxFailoverLag, s.MaxFailoverLag, minFailoverLagLimit, "maximum failover lag %v is below %v"),
	)
}

// changeSetting copies value to setting, unless it is nil. errorFormat takes a value that is too low, and minimum.
func changeSetting[Value cmp.Ordered](setting, value *Value, minimum Value, errorFormat string) error {
	if value == nil {
		return nil
	}
	if *value < minimum {
		return newInvalidError(errorFormat, *value, minimum)
	}
	*setting = *value
	return nil
}
