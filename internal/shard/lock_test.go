package shard

import (
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

// A cluster that was forced from old disks may show a version whose removal the peer has collected. A lock on it would not last.
func TestLockEditAwaitsTheReconciliationOfAForcedCluster(t *testing.T) {
	tx := &transaction{Shard: new(Shard)}
	tx.state.Version.Epoch = 1002
	write := &Write{Operation: OperationEditLock, Lock: &LockRequest{ForcedIncarnation: 1002}}
	for _, test := range []struct {
		contentEpoch object.Epoch
		reconciled   uint32
		expected     bool
	}{{1, 0, true}, {1002, 0, false}, {1, 1002, false}} {
		tx.state.ReconciledIncarnation = test.reconciled
		record := &object.Record{Content: object.Content{Version: object.Version{Epoch: test.contentEpoch, Sequence: 1}}}
		if actual := write.mustAwaitSettlement(tx, record); actual != test.expected {
			t.Errorf("%+v: mustAwaitSettlement returned %t", test, actual)
		}
	}
}
