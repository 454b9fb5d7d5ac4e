package multiraft

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/tools/require"
)

// newIdleLoop returns a loop without replicas whose goroutine does not run.
func newIdleLoop(t *testing.T) *loop {
	log := require.Value(segmentlog.Open(segmentlog.Options{FS: vfs.NewMem(), Directory: "log", OnFatal: func(err error) { t.Error(err) }}))
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	l := newLoop(&Host{options: Options{Log: log}, startTime: time.Now()}, log.GetActiveSegment())
	l.checkpointer.isRunning = true // There is no store to checkpoint.
	l.roundLock.unlock()
	return l
}

func TestRoundThatIsRequestedDuringAnotherFollowsIt(t *testing.T) {
	l, roundCount := newIdleLoop(t), 0
	var requestRound func()
	requestRound = func() {
		l.inbox.enqueue(func() {
			roundCount++
			requestRound()
		})
		l.runRoundInline()
	}
	if requestRound(); roundCount != maxInlineRounds || len(l.inbox.signal) != 1 {
		t.Errorf("the caller ran %d rounds and left %d to the loop's goroutine, expected %d and 1", roundCount, len(l.inbox.signal), maxInlineRounds)
	}
}

func TestRecordsWithinSyncIntervalShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval = 3 * time.Millisecond
		l := newIdleLoop(t)
		l.entryPacer.replicationTime = 4 * interval
		initialCount := l.records.log.GetStatistics().SyncCount
		for range 5 {
			l.inbox.enqueue(func() {
				l.records.writeDestroy(1)
				l.requestSync()
			})
			l.runRoundInline()
			synctest.Wait()
		}
		for index, delay := range []time.Duration{interval - 1, 1, 10 * interval} {
			time.Sleep(delay)
			synctest.Wait()
			count, expected := l.records.log.GetStatistics().SyncCount-initialCount, uint64(min(index+1, 2))
			if count != expected || l.completedSyncs.Load() != expected {
				t.Errorf("after %v the log has synced %d times and the loop has seen %d, expected %d", l.host.getUptime(), count, l.completedSyncs.Load(), expected)
			}
		}
	})
}
