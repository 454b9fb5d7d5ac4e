package replication

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/pack/packstore"
)

func TestRefusedContentLeavesTheLinkIdleUntilThePeerHasRoom(t *testing.T) {
	const objectCount, bodySize, observationTime = 300, 2 * minPackedChunkSize, 20 * time.Second
	for name, setFull := range map[string]func(*harness, bool){
		"log disks": func(h *harness, isFull bool) { h.setDisksFull(clusterB, isFull) },
		"pack disks": func(h *harness, isFull bool) {
			h.beforePackWrite.Store(new(func() error { return map[bool]error{true: packstore.ErrFull}[isFull] }))
		},
	} {
		for _, isMultipart := range []bool{false, true} {
			t.Run(name+map[bool]string{true: ", multipart"}[isMultipart], func(t *testing.T) {
				runHarness(t, func(h *harness) {
					setFull(h, true)
					h.uploadsBlobs = isMultipart
					h.cutLink()
					h.uploadObjects("photo", objectCount, bodySize)
					h.network.Heal()
					time.Sleep(observationTime)
					h.linkByteCount.Store(0)
					time.Sleep(observationTime)
					h.requireLinkBytesBelow(objectCount * bodySize / 5)

					setFull(h, false)
					start := time.Now()
					h.requireConvergence()
					if elapsed := time.Since(start); elapsed > maxShipmentBackoff+5*time.Second {
						t.Errorf("the backlog has shipped %v after the peer had room, expected at most 5 s more than %v", elapsed, maxShipmentBackoff)
					}
				})
			})
		}
	}
}
