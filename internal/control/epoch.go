package control

import (
	"time"

	"github.com/epochstore/epochstore/internal/object"
)

// Reason says why an epoch began.
type Reason string

// The reasons for an epoch.
const (
	ReasonInitial    Reason = "initial"
	ReasonFailover   Reason = "failover"
	ReasonAutomatic  Reason = "automatic-failover"
	ReasonForced     Reason = "forced-failover"
	ReasonSwitchover Reason = "switchover"
	ReasonAborted    Reason = "aborted-switchover"
)

// EpochState says whether the changes of an epoch have reached the other cluster.
type EpochState string

// The states of an epoch.
const (
	EpochPending   EpochState = "pending"
	EpochActive    EpochState = "active"
	EpochUndrained EpochState = "undrained"
	EpochDrained   EpochState = "drained"
	// EpochAbandoned is an undrained epoch that an operator wrote off with its cluster.
	EpochAbandoned EpochState = "abandoned"
)

// EpochRecord describes one epoch. Its times are wall-clock data and order nothing.
type EpochRecord struct {
	Epoch       object.Epoch `json:"epoch"`
	Reason      Reason       `json:"reason"`
	State       EpochState   `json:"state"`
	ActivatedAt time.Time    `json:"activated_at,omitzero"`
	DrainedAt   time.Time    `json:"drained_at,omitzero"`
}

// HasUndrainedEpoch reports whether an epoch before Epoch is still undrained.
func (c *Configuration) HasUndrainedEpoch() bool { return c.DrainedThrough+1 < c.Epoch }

// ListEpochs returns the activated epochs that are in the given state, in order.
func (c *Configuration) ListEpochs(state EpochState) []object.Epoch {
	epochs := []object.Epoch{}
	for _, record := range c.Epochs {
		if record.State == state {
			epochs = append(epochs, record.Epoch)
		}
	}
	return epochs
}
