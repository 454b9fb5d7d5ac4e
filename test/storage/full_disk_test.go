//go:build long

package storage

import (
	"encoding/hex"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/tags"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const smallDiskBytes = 96 << 20

func isInsufficientStorage(err error) bool {
	return minio.ToErrorResponse(err).StatusCode == http.StatusInsufficientStorage
}

// isFreeingSpace reports whether err is the SlowDown that precedes a 507 while a nearly full disk has garbage. The write has waited for seconds.
func isFreeingSpace(err error) bool {
	response := minio.ToErrorResponse(err)
	return response.Code == "SlowDown" && strings.Contains(response.Message, "are freeing space")
}

// writeUntilRefused calls write from concurrent clients, with indexes below limit, until each gets a 507. It returns the accepted indexes.
func (f *fixture) writeUntilRefused(limit int, write func(index int) error) (accepted []int) {
	var clients sync.WaitGroup
	var mutex sync.Mutex
	var issuedCount atomic.Int64
	for range 16 {
		clients.Go(func() {
			for index := int(issuedCount.Add(1)) - 1; index < limit; index = int(issuedCount.Add(1)) - 1 {
				err := write(index)
				for deadline := time.Now().Add(testcluster.Timeout); isFreeingSpace(err) && time.Now().Before(deadline); {
					err = write(index)
				}
				if err != nil {
					if !isInsufficientStorage(err) {
						f.t.Errorf("write %d: %v", index, err)
					}
					return
				}
				mutex.Lock()
				accepted = append(accepted, index)
				mutex.Unlock()
			}
		})
	}
	clients.Wait()
	f.RequireNoError(f.FindCrashes())
	return accepted
}

func (f *fixture) deleteObject(index int) error {
	return f.client.RemoveObject(f.t.Context(), bucket, fmt.Sprint(index), minio.RemoveObjectOptions{})
}

// waitUntilUploadShips returns when both clusters have accepted a body of the size that a full disk refuses first.
func (f *fixture) waitUntilUploadShips() {
	f.WaitUntil("a large upload succeeds", func() bool {
		f.RequireNoError(f.FindCrashes())
		return f.putObject("large", makeBody(0, 1<<20)) == nil
	})
	f.WaitUntilDrained()
}

func TestDeletingAThirdFreesFullDisks(t *testing.T) {
	const bodySize = 200 << 10
	f := startFixture(t, 0)
	f.RestartWithDiskCapacity(smallDiskBytes)
	const limit = 2 * smallDiskBytes / bodySize
	accepted := f.writeUntilRefused(limit, func(index int) error { return f.putObject(fmt.Sprint(index), makeBody(index, bodySize)) })
	if len(accepted) == limit || len(accepted)*bodySize < smallDiskBytes/3 {
		t.Fatalf("disks of %d bytes accepted %d bodies of %d bytes", smallDiskBytes, len(accepted), bodySize)
	}
	f.RestartWithDiskCapacity(smallDiskBytes)
	f.RequireNoError(f.putObject("lock", makeBody(0, 200)))
	for _, index := range accepted {
		if index%3 == 0 {
			f.RequireNoError(f.deleteObject(index))
		}
	}
	f.waitUntilUploadShips()
	for _, index := range accepted {
		if index%3 != 0 {
			f.requireContent(f.openObject(fmt.Sprint(index)), makeBody(index, bodySize))
		}
	}
}

// makeLargeTags returns the largest set of tags. They are random, because the index compresses its rows.
func makeLargeTags(seed int) (*tags.Tags, error) {
	const tagCount, keyLength, tagLength = 10, 128, 128 + 256
	text, values := hex.EncodeToString(makeBody(seed, tagCount*tagLength/2)), map[string]string{}
	for ; text != ""; text = text[tagLength:] {
		values[text[:keyLength]] = text[keyLength:tagLength]
	}
	return tags.NewTags(values, true)
}

func TestTagEditsDoNotUseUpTheReserve(t *testing.T) {
	const limit = 30_000
	f := startFixture(t, 0)
	f.RestartWithDiskCapacity(smallDiskBytes / 2)
	tagged := f.writeUntilRefused(limit, func(index int) error {
		if err := f.putObject(fmt.Sprint(index), nil); err != nil {
			return err
		}
		largeTags, err := makeLargeTags(index)
		if err != nil {
			return err
		}
		return f.client.PutObjectTagging(t.Context(), bucket, fmt.Sprint(index), largeTags, minio.PutObjectTaggingOptions{})
	})
	if len(tagged) == limit {
		t.Fatalf("all %d edits were accepted", limit)
	}
	f.RestartWithDiskCapacity(smallDiskBytes / 2)
	deleteUnthrottled := func(index int) error {
		err := f.deleteObject(index)
		if isFreeingSpace(err) && slices.Contains(tagged, index) { // Only an object under 1 KiB may wait for the collection of tombstones.
			t.Errorf("delete %d, which frees space: %v", index, err)
		}
		return err
	}
	if deleted := f.writeUntilRefused(len(tagged), deleteUnthrottled); len(deleted) != len(tagged) {
		t.Fatalf("%d of %d deletes were accepted", len(deleted), len(tagged))
	}
	f.waitUntilUploadShips()
}

func TestNodesStartAndDeleteOnDisksThatAnotherProgramFilled(t *testing.T) {
	const keyCount, bodySize = 200, 200 << 10
	f := startFixture(t, 0)
	f.RestartWithDiskCapacity(smallDiskBytes)
	for index := range keyCount {
		f.RequireNoError(f.putObject(fmt.Sprint(index), makeBody(index, bodySize)))
	}
	f.StopCluster(topology.ClusterA)
	for _, node := range f.nodes {
		disk := f.GetFileSystem(node)
		disk.Faults.SetCapacity(disk.MeasureUsage())
	}
	f.BootCluster(topology.ClusterA)
	f.RequireNoError(f.WaitUntilWritable(f.NewContext(), topology.ClusterA))
	for index := range keyCount {
		f.requireContent(f.openObject(fmt.Sprint(index)), makeBody(index, bodySize))
		f.RequireNoError(f.deleteObject(index))
	}
	f.waitUntilUploadShips()
}
