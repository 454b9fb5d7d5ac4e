package segmentlog

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestRecordsWithinCommitIntervalShareOneSync(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const interval, recordCount = 3 * time.Millisecond, 5
		log := openLog(t, makeOptions(t, vfs.NewMem()))
		log.SetCommitInterval(interval)
		time.Sleep(interval)
		start, delays := time.Now(), make(chan time.Duration, recordCount)
		for range recordCount {
			log.Append(1, []byte("record"))
			log.Sync(func() { delays <- time.Since(start) })
			synctest.Wait()
		}
		for index, expected := range [recordCount]time.Duration{0, interval, interval, interval, interval} {
			if delay := <-delays; delay != expected {
				t.Errorf("record %d was durable after %v, expected %v", index, delay, expected)
			}
		}
	})
}
