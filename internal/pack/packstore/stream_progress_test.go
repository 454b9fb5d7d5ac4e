package packstore

import (
	"errors"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/scheduler"
)

func TestBackgroundWriteOutlastsStreamTimeoutOnlyWhileTheDiskProgresses(t *testing.T) {
	const pieceCount = 2*streamWindowBytes/disk.PieceSize + 2
	for pieceDelay, expectedError := range map[time.Duration]error{2 * streamTimeout / (pieceCount / 2): nil, 2 * streamTimeout: ErrUnavailable} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 3, 3)
			for _, n := range c.nodes {
				n.writeDelay.Store(int64(pieceDelay))
				defer n.writeDelay.Store(0)
			}
			start := time.Now()
			_, err := c.nodes[0].Write(scheduler.WithClass(t.Context(), scheduler.ClassIngest), c.reserveID(), make([]byte, pieceCount*disk.PieceSize), pack.FullStrength)
			if elapsed := time.Since(start); !errors.Is(err, expectedError) || elapsed < streamTimeout || (err != nil && elapsed >= pieceDelay) {
				t.Errorf("pieceDelay=%v: Write returned %v after %v, expected %v after at least %v", pieceDelay, err, elapsed, expectedError, streamTimeout)
			}
		})
	}
}

func TestLateBackgroundFragmentTimesOutAndThePackUsesANarrowerCode(t *testing.T) {
	// The second size makes the sender wait for the window.
	for _, cellSize := range []int{4 << 20, 2*streamWindowBytes + disk.PieceSize} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, 4, 4)
			c.nodes[1].writeDelay.Store(int64(time.Second))
			defer c.nodes[1].writeDelay.Store(0)
			start := time.Now()
			layout, err := c.nodes[0].Write(scheduler.WithClass(t.Context(), scheduler.ClassIngest), c.reserveID(), make([]byte, 2*cellSize), pack.FullStrength)
			if elapsed := time.Since(start); err != nil || elapsed >= 2*streamTimeout {
				t.Fatalf("cellSize=%d: Write returned %v after %v, expected nil within %v", cellSize, err, elapsed, 2*streamTimeout)
			}
			c.requireCode(&layout, replicationCode, 0)
		})
	}
}

func TestLateBackgroundFragmentContinuesIfTheOtherNodesCannotHoldACode(t *testing.T) {
	for _, test := range []struct{ nodeCount, domainCount, slowNodeCount, packSize int }{
		{3, 3, 1, 4 << 20},
		{3, 3, 1, 2*streamWindowBytes + disk.PieceSize}, // The sender waits for the window.
		{4, 4, 2, 8 << 20},
		{4, 3, 1, 4 << 20}, // The slow node is alone in its failure domain.
	} {
		synctest.Test(t, func(t *testing.T) {
			c := startCluster(t, test.nodeCount, test.domainCount)
			for _, n := range c.nodes[1:][:test.slowNodeCount] {
				n.writeDelay.Store(int64(time.Second))
				defer n.writeDelay.Store(0)
			}
			start := time.Now()
			layout, err := c.nodes[0].Write(scheduler.WithClass(t.Context(), scheduler.ClassIngest), c.reserveID(), make([]byte, test.packSize), pack.FullStrength)
			if elapsed := time.Since(start); err != nil || !layout.IsComplete() || elapsed < streamTimeout {
				t.Errorf("%+v: Write returned %v after %v, expected a complete layout after at least %v", test, err, elapsed, streamTimeout)
			}
		})
	}
}

func TestCloseDiscardsThePiecesThatWaitForASlowDisk(t *testing.T) {
	for _, class := range []scheduler.Class{scheduler.ClassUser, scheduler.ClassIngest} {
		synctest.Test(t, func(t *testing.T) {
			const pieceDelay = time.Second
			c := startCluster(t, 3, 3)
			slow := c.nodes[1]
			slow.writeDelay.Store(int64(pieceDelay))
			var writer sync.WaitGroup
			defer writer.Wait()
			writer.Go(func() {
				_, _ = c.nodes[0].Write(scheduler.WithClass(t.Context(), class), c.reserveID(), make([]byte, 32*disk.PieceSize), pack.FullStrength)
			})
			time.Sleep(pieceDelay * 3 / 2)
			start := time.Now()
			slow.Close()
			if elapsed := time.Since(start); elapsed > pieceDelay || slow.countFiles() > 0 {
				t.Errorf("class=%v: Close took %v and left %d files, expected at most %v and none", class, elapsed, slow.countFiles(), pieceDelay)
			}
		})
	}
}
