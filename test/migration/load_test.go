package migration

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/tags"
	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const userCount = 8

func makeKey(index int) string { return fmt.Sprintf("%04d/%07d", index/500, index) }

// fillSourceKey gives every 10th key tags, and some keys several versions, delete markers or a multipart upload.
func (f *fixture) fillSourceKey(index int) error {
	key, options := makeKey(index), minio.PutObjectOptions{ContentType: "image/png", UserMetadata: map[string]string{"camera": "source"}}
	if index%10 == 0 {
		options.UserTags = map[string]string{"origin": key}
	}
	bodies := []string{strings.Repeat(key, 85)} // The empty string stands for a delete.
	switch {
	case index%20000 == 7:
		bodies = append(bodies, strings.Repeat(key, partSize/8))
	case index%50 == 1:
		bodies = append(bodies, "")
	case index%50 == 2:
		bodies = append(bodies, "", "restored "+key)
	case index%20 == 3:
		bodies = append(bodies, "second "+key)
	}
	for _, body := range bodies {
		var err error
		if body == "" {
			err = f.deleteObject(f.source, key)
		} else {
			err = f.putObject(f.source, key, body, options)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *fixture) fillSource() {
	if require.Value(f.source.BucketExists(f.t.Context(), f.bucket)) { // From an earlier run against -source-endpoint.
		return
	}
	f.RequireNoError(f.source.MakeBucket(f.t.Context(), f.bucket, minio.MakeBucketOptions{}))
	f.RequireNoError(f.source.EnableVersioning(f.t.Context(), f.bucket))
	var uploads errgroup.Group
	uploads.SetLimit(48)
	for index := range *keyCount {
		uploads.Go(func() error { return f.fillSourceKey(index) })
	}
	f.RequireNoError(uploads.Wait())
}

// user changes its own share of the keys, one request at a time, and repeats each until it is acknowledged.
type user struct {
	*fixture
	primary  *atomic.Pointer[minio.Client]
	expected map[string]objectState // Of the keys that it has changed. Uploads have only a body and tags.
}

func (u *user) retryUntilSuccess(request func(*minio.Client) error) {
	for request(u.primary.Load()) != nil && u.t.Context().Err() == nil {
		time.Sleep(20 * time.Millisecond)
	}
}

func (u *user) runOperation(key string, random *rand.Rand) {
	state, isChanged := u.expected[key]
	if !isChanged {
		u.retryUntilSuccess(func(*minio.Client) (err error) {
			state, err = u.readObject(u.source, key, "")
			return err
		})
	}
	switch label := fmt.Sprint(random.Uint32()); random.IntN(4) {
	case 0:
		u.retryUntilSuccess(func(client *minio.Client) error { return u.putObject(client, key, label, minio.PutObjectOptions{}) })
		u.expected[key] = objectState{body: label}
	case 1:
		u.retryUntilSuccess(func(client *minio.Client) error { return u.deleteObject(client, key) })
		u.expected[key] = objectState{}
	case 2:
		if state.body != "" {
			edit := require.Value(tags.MapToObjectTags(map[string]string{"label": label}))
			u.retryUntilSuccess(func(client *minio.Client) error {
				return client.PutObjectTagging(u.t.Context(), u.bucket, key, edit, minio.PutObjectTaggingOptions{})
			})
			state.tags = fmt.Sprint(edit.ToMap())
			u.expected[key] = state
		}
	case 3: // Whether or not the key has arrived, a read may fail but not differ.
		if actual, err := u.readObject(u.primary.Load(), key, ""); err == nil && !isChanged && actual != state {
			u.t.Errorf("key %q is %v, expected the source's %v", key, actual, state)
		}
	}
}

// waitForImport has no timeout but that of the test, because the duration depends on -key-count.
func (f *fixture) waitForImport(condition func(importer.Status) bool) (status importer.Status) {
	for status = f.getImportStatus(); !condition(status); status = f.getImportStatus() {
		time.Sleep(200 * time.Millisecond)
	}
	return status
}

func TestImportUnderLoadAndFaults(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fmt.Sprint("archive-", *keyCount), *sourceEndpoint)
	start := time.Now()
	logStep := func(name string) { t.Logf("%.0f s: %s", time.Since(start).Seconds(), name) }
	f.fillSource()
	logStep("the source is filled")
	f.RequireNoError(f.clients[clusterA].EnableVersioning(t.Context(), f.bucket))
	f.RequireNoError(f.startImport())

	var primary atomic.Pointer[minio.Client]
	var operationCount atomic.Int64
	var running sync.WaitGroup
	primary.Store(f.clients[clusterA])
	load, stopLoad := context.WithCancel(t.Context())
	t.Cleanup(running.Wait)
	defer stopLoad()
	users := make([]*user, userCount)
	for index := range users {
		users[index] = &user{fixture: f, primary: &primary, expected: map[string]objectState{}}
		running.Go(func() {
			for random := rand.New(rand.NewPCG(1, uint64(index))); load.Err() == nil; time.Sleep(20 * time.Millisecond) {
				users[index].runOperation(makeKey(random.IntN(*keyCount/userCount)*userCount+index), random)
				operationCount.Add(1)
			}
		})
	}
	waitForProgress := func(percent int) {
		target := operationCount.Load() + 100
		status := f.waitForImport(func(status importer.Status) bool {
			return operationCount.Load() >= target && (status.Phase != importer.PhaseCopying || status.KeyCount >= int64(*keyCount*percent/100))
		})
		logStep(fmt.Sprintf("%s, %d keys, %d operations of users", status.Phase, status.KeyCount, operationCount.Load()))
	}

	waitForProgress(0)
	f.KillNode(f.ListNodes(clusterA)[1])
	waitForProgress(10)
	f.RequireNoError(f.StartNode(f.ListNodes(clusterA)[1]))
	f.CutLink() // Imports and users' changes now stay unshipped.
	waitForProgress(25)
	f.StopCluster(clusterA)
	f.HealLink()
	f.FailOver(clusterB)
	primary.Store(f.clients[clusterB])
	f.BootCluster(clusterA)
	waitForProgress(60)
	f.WaitUntilHealthy()
	f.WaitUntil("epoch 1 is drained", func() bool { return len(f.GetStatus().UndrainedEpochs) == 0 })
	f.FailOver(clusterA)
	primary.Store(f.clients[clusterA])
	waitForProgress(100)
	status := f.waitForImport(func(status importer.Status) bool { return status.Phase == importer.PhaseComplete })
	stopLoad()
	running.Wait()
	logStep(fmt.Sprintf("%+v", status))
	if status.KeyCount != int64(*keyCount) || status.FailedCount != 0 || status.ChangedCount == 0 {
		t.Fatalf("the status is %+v, expected %d keys, some changed ones and no failure", status, *keyCount)
	}

	f.WaitUntilDrained()
	changed, histories := map[string]objectState{}, f.listHistories(f.source)
	for _, user := range users {
		maps.Copy(changed, user.expected)
	}
	for _, site := range topology.Clusters {
		f.checkHistories(site, histories, func(key string) bool { _, found := changed[key]; return found })
		f.checkCurrentVersions(site, changed)
	}
	logStep(fmt.Sprintf("both clusters are checked; users changed %d keys", len(changed)))
	f.RunCommand("import", "close", f.bucket)
}

// checkCurrentVersions reads each changed key, and about 2,000 others that it compares with the source.
func (f *fixture) checkCurrentVersions(site topology.Site, changed map[string]objectState) {
	var reads errgroup.Group
	reads.SetLimit(32)
	for index := range *keyCount {
		key := makeKey(index)
		expected, isChanged := changed[key]
		if !isChanged && index%20000 != 7 && rand.IntN(*keyCount) >= 2000 {
			continue
		}
		reads.Go(func() (err error) {
			if !isChanged {
				if expected, err = f.readObject(f.source, key, ""); err != nil {
					return err
				}
			}
			actual, err := f.readObject(f.clients[site], key, "")
			if expected.etag == "" {
				actual = objectState{body: actual.body, tags: actual.tags}
			}
			if err != nil || actual != expected {
				return fmt.Errorf("key %q on cluster %s is %v with error %w, expected %v", key, site, actual, err, expected)
			}
			return nil
		})
	}
	f.RequireNoError(reads.Wait())
}
