package control

import "time"

// MayBelongToUndrainedEpoch reports whether an epoch that has yet to drain into v.Cluster can have issued the date seconds.
func (v *DateValidator) MayBelongToUndrainedEpoch(seconds int64) bool {
	for index, epoch := range v.Configuration.Epochs {
		if v.isUndrainedPeerEpoch(epoch) && v.Configuration.mayHaveIssued(index, time.Unix(seconds, 0)) {
			return true
		}
	}
	return false
}
