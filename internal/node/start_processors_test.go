package node

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

func TestOnlyAStartWithALongLogIsConfined(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log, err := segmentlog.Open(segmentlog.Options{FS: vfs.NewMem(), Directory: LogDirectory, OnFatal: func(err error) { t.Error(err) }})
		require.NoError(t, err)
		defer func() { require.NoError(t, log.Close()) }()
		var confinedCount atomic.Int64
		n := &Node{log: log, options: Options{ConfineProcess: func() func() {
			confinedCount.Add(1)
			return func() { confinedCount.Add(-1) }
		}}}
		expectConfinedCount := func(situation string, expected int64) {
			if count := confinedCount.Load(); count != expected {
				t.Errorf("%s: the process is confined %d times, expected %d", situation, count, expected)
			}
		}
		n.confineStart()
		expectConfinedCount("with an empty log", 0)
		for range minConfinedLogBytes >> 20 {
			log.AppendBody(make([]byte, 1<<20))
		}
		require.NoError(t, log.WaitDurable())
		n.confineStart()
		time.Sleep(confinementDuration - time.Millisecond)
		expectConfinedCount("during the start", 1)
		time.Sleep(time.Second)
		expectConfinedCount("after the start", 0)
	})
}
