package coordinator

import (
	"cmp"
	"time"
)

const (
	// A node may be normal only because it has no work. So the time for which it must be
	// normal doubles whenever it is marked again within maxRecoveryRoundCount.
	minRecoveryRoundCount = int(15 * time.Second / planInterval)
	maxRecoveryRoundCount = int(16 * time.Minute / planInterval)
	// elevatedRoundPenalty keeps a node marked while it is elevated in a tenth of the rounds, and tolerates noise.
	elevatedRoundPenalty = 10
)

// recoveryTimer decides when a node that is marked slow or late gets its work back.
type recoveryTimer struct {
	normalRounds int // Since it was marked, less elevatedRoundPenalty for each other round.
	// recoveryRoundCount is the normalRounds that end the mark. It is zero for the minimum.
	recoveryRoundCount  int
	roundsSinceRecovery int
	isMarked            bool
}

func (t *recoveryTimer) addRound(isElevated, isMarked bool) {
	if t.normalRounds++; isElevated {
		t.normalRounds = max(t.normalRounds-elevatedRoundPenalty, 0)
	}
	if !isMarked {
		t.normalRounds = 0
	}
	switch t.roundsSinceRecovery++; {
	case isMarked:
	case t.isMarked:
		t.recoveryRoundCount, t.roundsSinceRecovery = min(2*t.getRecoveryRoundCount(), maxRecoveryRoundCount), 0
	case t.roundsSinceRecovery > maxRecoveryRoundCount:
		t.recoveryRoundCount = 0
	}
	t.isMarked = isMarked
}

func (t *recoveryTimer) getRecoveryRoundCount() int {
	return cmp.Or(t.recoveryRoundCount, minRecoveryRoundCount)
}

// hasRecovered reports whether the node has been normal for factor times its recovery time.
func (t *recoveryTimer) hasRecovered(factor int) bool {
	return t.normalRounds >= factor*t.getRecoveryRoundCount()
}
