// Package scrub schedules the verification of stored bytes, so that none goes unverified for longer than a deadline.
package scrub

import "time"

// State is the progress of a periodic scrub.
type State struct {
	StartedAt   time.Time `json:"started_at,omitzero"`
	CompletedAt time.Time `json:"completed_at,omitzero"` // The end of the last whole pass.
	Progress    float64   `json:"progress"`              // Of the current pass, from 0 to 1.
}

// GetDueTime returns when the pass should reach its Progress. It spreads a pass evenly over half
// of deadline, so that no byte waits longer than deadline wherever two passes reach it.
func (s State) GetDueTime(deadline time.Duration) time.Time {
	return s.StartedAt.Add(time.Duration(s.Progress * float64(deadline/2)))
}

// IsResumable reports whether the pass has started, and not in the future.
func (s State) IsResumable(now time.Time) bool {
	return !s.StartedAt.IsZero() && !s.StartedAt.After(now)
}

// StartPass returns the state at the start of another pass.
func (s State) StartPass(now time.Time) State {
	return State{StartedAt: now, CompletedAt: s.CompletedAt}
}
