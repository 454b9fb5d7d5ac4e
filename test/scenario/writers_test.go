//go:build long || interop

package scenario

import (
	"fmt"
	"strings"
	"sync"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/topology"
)

const writerCount = 4

// startWriters overwrites and reads back one key for each writer through endpoint, without retries.
// stop fails the test if any request has failed, and returns the final state of the keys.
func (f *fixture) startWriters(endpoint string) (stop func() map[string]objectState) {
	client := f.NewClient(endpoint)
	var mutex sync.Mutex
	acknowledged := map[string]objectState{}
	var stops []func() error
	for writer := range writerCount {
		key, writeCount := fmt.Sprint("writer", writer), 0
		stops = append(stops, runInBackground(f.t, func() error {
			writeCount++
			body := fmt.Sprint(writeCount)
			written, err := client.PutObject(f.t.Context(), bucket, key, strings.NewReader(body), int64(len(body)), minio.PutObjectOptions{})
			if err != nil {
				return fmt.Errorf("write %d of key %s: %w", writeCount, key, err)
			}
			mutex.Lock()
			acknowledged[key] = objectState{body: body}
			mutex.Unlock()
			if read, err := client.StatObject(f.t.Context(), bucket, key, minio.StatObjectOptions{}); err != nil || read.ETag != written.ETag {
				return fmt.Errorf("read after write %d of key %s: ETag %q, expected %q, error %w", writeCount, key, read.ETag, written.ETag, err)
			}
			return nil
		}))
	}
	f.WaitUntil("a write is acknowledged", func() bool {
		mutex.Lock()
		defer mutex.Unlock()
		return len(acknowledged) > 0
	})
	return func() map[string]objectState {
		f.t.Helper()
		for _, stopWriter := range stops {
			f.RequireNoError(stopWriter())
		}
		return acknowledged
	}
}

// restartNodes gracefully restarts the nodes at sites, one at a time, as the runbook prescribes.
func (f *fixture) restartNodes(sites ...topology.Site) {
	f.t.Helper()
	for _, id := range f.ListNodes(sites...) {
		f.RequireNoError(f.TerminateNode(f.NewContext(), id))
		f.RequireNoError(f.StartNode(id))
		f.WaitUntilHealthy()
	}
}
