package controlrpc

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
)

// A renewal can name a Configuration that the node has published but not yet passed to its lease. The leader then sends none.
func TestRenewalDuringAnAdoptionGrantsNoLease(t *testing.T) {
	var client Client
	client.lease.Store(&leaseState{configuration: &control.Configuration{Revision: 2, Epoch: 1}, isEligible: true, changed: make(chan struct{})})
	client.extendLease(&renewal{sentAt: time.Now(), response: readResponse{Revision: 3}})
	if client.lease.Load().holdsLease(time.Now()) {
		t.Error("the node holds a lease at revision 2 after a renewal at revision 3, expected none")
	}
}
