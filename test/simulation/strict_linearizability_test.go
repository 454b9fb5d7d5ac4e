package simulation

import (
	"bytes"
	"context"
	"crypto/md5"
	"fmt"
	"math"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// The model here is one store without epochs. It sees neither roles nor versions, only statuses and ETags.

const (
	registerKeyCount    = 48
	registerClientCount = 6 // Of each cluster.
)

type registerAction string

const (
	actionPut         registerAction = "put"
	actionPutIfAbsent registerAction = "put-if-absent"
	actionPutIfMatch  registerAction = "put-if-match"
	actionDelete      registerAction = "delete"
	actionPurge       registerAction = "purge"
	actionRemove      registerAction = "remove-version"
	actionHead        registerAction = "head"
	actionHeadVersion registerAction = "head-version"
	actionList        registerAction = "list"
)

// registerOperation is one request on a key. An empty ETag stands for no object, or for a delete marker.
type registerOperation struct {
	action registerAction
	etag   string // What it wrote or read.
	target string // The ETag of its condition or of its version.
	// isAccepted is false for a failed condition. isUnknown means that a write may take effect at any later time.
	isAccepted, isUnknown bool
}

// applyToVersions reports whether o is possible on versions, oldest first, and returns the versions after it.
func (o registerOperation) applyToVersions(versions []string, isVersioned bool) (bool, []string) {
	current := ""
	if len(versions) > 0 {
		current = versions[len(versions)-1]
	}
	switch o.action {
	case actionHead, actionList:
		return o.etag == current, versions
	case actionHeadVersion:
		return o.isAccepted == slices.Contains(versions, o.target), versions
	case actionPurge:
		return true, nil
	case actionRemove:
		return true, slices.DeleteFunc(slices.Clone(versions), func(etag string) bool { return etag == o.target })
	case actionPutIfAbsent, actionPutIfMatch:
		if current != o.target {
			return o.isUnknown || !o.isAccepted, versions
		}
	case actionPut, actionDelete:
	}
	if !isVersioned {
		versions = nil
	}
	return o.isUnknown || o.isAccepted, append(slices.Clip(versions), o.etag)
}

type storedVersion struct{ etag, id string }

// registerLoad records the requests of all clients.
type registerLoad struct {
	bucketFixture
	isVersioned bool
	clock       atomic.Int64 // Logical, because many events share one instant of virtual time.
	// undrainedReadCount counts the answered reads that overlapped an undrained epoch.
	undrainedReadCount, refusalCount atomic.Int64

	mutex      sync.Mutex
	operations [registerKeyCount][]porcupine.Operation
	uploads    [registerKeyCount][]storedVersion
}

func (l *registerLoad) drawRequest(random *rand.Rand, keyIndex int) (registerOperation, s3client.Request) {
	actions := []registerAction{actionPut, actionPut, actionPutIfAbsent, actionPutIfMatch, actionDelete, actionPurge, actionHead, actionHead, actionHead, actionHead, actionList}
	if l.isVersioned {
		actions = append(actions, actionPut, actionRemove, actionRemove, actionHeadVersion, actionHeadVersion)
	}
	operation := registerOperation{action: actions[random.IntN(len(actions))]}
	request := s3client.Request{Bucket: "simulation", Key: fmt.Sprintf("key-%02d", keyIndex)}
	l.mutex.Lock()
	uploads := l.uploads[keyIndex]
	l.mutex.Unlock()
	var target storedVersion
	if len(uploads) > 0 {
		target = uploads[max(0, len(uploads)-1-random.IntN(2))]
	} else {
		operation.action = actionPut
	}
	switch operation.action {
	case actionPut, actionPutIfAbsent, actionPutIfMatch:
		// The sizes travel in an offer, in a pull, and only in the content pipeline.
		size := []int{0, pulledBodySize, object.ChunkSize}[min(random.IntN(24)/11, 2)]
		request.Method, request.Body = http.MethodPut, fmt.Append(make([]byte, size), random.Uint64())
		operation.etag = fmt.Sprintf("%x", md5.Sum(request.Body))
		if operation.action == actionPutIfAbsent {
			request.Headers = []s3client.Header{{Name: "if-none-match", Value: "*"}}
		}
		if operation.action == actionPutIfMatch {
			operation.target, request.Headers = target.etag, []s3client.Header{{Name: "if-match", Value: target.etag}}
		}
	case actionDelete:
		request.Method = http.MethodDelete
	case actionPurge:
		request.Method, request.Query = http.MethodDelete, "purge="
	case actionRemove:
		operation.target, request.Method, request.Query = target.etag, http.MethodDelete, "versionId="+target.id
	case actionHead:
		request.Method = http.MethodHead
	case actionHeadVersion:
		operation.target, request.Method, request.Query = target.etag, http.MethodHead, "versionId="+target.id
	case actionList:
		request.Method, request.Key, request.Query = http.MethodGet, "", "prefix="+request.Key
	}
	return operation, request
}

// executeRequest returns false if the request was refused, or was a read without an answer.
func (l *registerLoad) executeRequest(client *s3client.Client, keyIndex int, operation registerOperation, request s3client.Request) bool {
	var response s3client.Response
	start := l.clock.Add(1)
	err := client.Do(&request, &response)
	end, status := l.clock.Add(1), response.Header.StatusCode()
	isRead := request.Method == http.MethodHead || request.Method == http.MethodGet
	switch {
	case err == nil && status == http.StatusServiceUnavailable:
		l.refusalCount.Add(1)
		return false
	case err != nil || status == http.StatusInternalServerError:
		if isRead {
			return false
		}
		operation.isUnknown, end = true, math.MaxInt64
	case status < http.StatusMultipleChoices:
		operation.isAccepted = true
	case status != http.StatusNotFound && status != http.StatusPreconditionFailed:
		l.t.Errorf("%s of key %d has status %d: %s", operation.action, keyIndex, status, response.Body)
	}
	if isRead && reportsUndrained(&response) {
		l.undrainedReadCount.Add(1)
	}
	if operation.action == actionHead {
		operation.etag = string(bytes.Trim(response.Header.Peek("ETag"), `"`))
	}
	if operation.action == actionList {
		operation.etag = strings.NewReplacer("&quot;", "", "&#34;", "", `"`, "").Replace(string(response.FindElement("ETag")))
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations[keyIndex] = append(l.operations[keyIndex], porcupine.Operation{Input: operation, Call: start, Return: end})
	if operation.isAccepted && request.Method == http.MethodPut {
		l.uploads[keyIndex] = append(l.uploads[keyIndex], storedVersion{operation.etag, string(response.Header.Peek("x-amz-version-id"))})
	}
	return true
}

// startClients sends requests to every node of both clusters until the returned function is called.
func (l *registerLoad) startClients(seeds *rand.Rand) (stop func()) {
	ctx, cancel := context.WithCancel(context.Background())
	var clients sync.WaitGroup
	for _, site := range topology.Clusters {
		for index := range registerClientCount {
			endpoints, random := l.config.GetEndpoints(site), rand.New(rand.NewPCG(seeds.Uint64(), 0))
			client := require.Value(s3client.New(endpoints[index%len(endpoints)], l.client))
			clients.Go(func() {
				defer client.CloseIdleConnections()
				for ctx.Err() == nil {
					keyIndex := random.IntN(registerKeyCount)
					operation, request := l.drawRequest(random, keyIndex)
					if !l.isUnreachable(client) {
						l.executeRequest(client, keyIndex, operation, request)
					}
					time.Sleep(drawDuration(random, 0, 200*time.Millisecond))
				}
			})
		}
	}
	return func() {
		cancel()
		clients.Wait()
	}
}

// isUnreachable keeps the writes to a stopped node out of the history, where each would be of unknown outcome.
func (l *registerLoad) isUnreachable(client *s3client.Client) bool {
	return client.Do(&s3client.Request{Method: http.MethodGet, Bucket: "_epochstore", Key: "health/live"}, new(s3client.Response)) != nil
}

// readFinalState adds a read of every key to the history.
func (l *registerLoad) readFinalState() {
	require.NoError(l.t, l.waitForStatus(chaos.CheckDrained))
	time.Sleep(time.Second) // Every node learns of the drain.
	client := require.Value(s3client.New(l.config.GetEndpoints(l.findPrimary())[0], l.client))
	defer client.CloseIdleConnections()
	for keyIndex := range registerKeyCount {
		request := s3client.Request{Method: http.MethodHead, Bucket: "simulation", Key: fmt.Sprintf("key-%02d", keyIndex)}
		if !l.executeRequest(client, keyIndex, registerOperation{action: actionHead}, request) {
			l.t.Errorf("the read of key %d failed after the drain", keyIndex)
		}
	}
}

func (l *registerLoad) checkLinearizability() {
	model := porcupine.Model{
		Init: func() any { return []string(nil) },
		Step: func(state, input, _ any) (bool, any) {
			return input.(registerOperation).applyToVersions(state.([]string), l.isVersioned)
		},
		Equal: func(x, y any) bool { return slices.Equal(x.([]string), y.([]string)) },
	}
	for keyIndex, operations := range l.operations {
		if !porcupine.CheckOperations(model, operations) {
			l.t.Errorf("the %d operations on key %d have no sequential order", len(operations), keyIndex)
			l.saveArtifact(fmt.Sprintf("key-%d.txt", keyIndex), []byte(strings.ReplaceAll(fmt.Sprintf("%+v", operations), "} {", "}\n{")))
		}
	}
}

// failOverWithBacklog leaves the primary's last writes unshipped, and lets a random part of them drain.
func (i *injector) failOverWithBacklog() {
	heal := i.cutRoutes(isBetweenClusters)
	time.Sleep(drawDuration(i.random, time.Second, 2*time.Second))
	i.failOver()
	heal()
	i.sleepUpTo(2 * time.Second)
}

func TestSeededStrictBucketIsLinearizableAcrossFailovers(t *testing.T) {
	runSeeds(t, max(2, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.linkDelay, shape.hasAutomaticFailover, shape.repairDelay = drawDuration(random, 40*time.Millisecond, 100*time.Millisecond), false, control.DefaultRepairDelay
		i := &injector{deployment: startDeployment(t, shape), shape: shape, random: random}
		i.newDriver(drawBodySize)
		load := &registerLoad{bucketFixture: bucketFixture{i.deployment, i.makeWorkloadOptions("", nil).Client}, isVersioned: shape.diskSeed%2 == 0}
		if load.isVersioned {
			versionFixture{bucketFixture: load.bucketFixture}.enableVersioning()
		}
		load.setConsistency(control.ConsistencyStrict)
		stopClients := load.startClients(random)
		defer stopClients()
		for range 3 {
			i.failOverWithBacklog()
			[]fault{
				(*injector).failOverWithBacklog, (*injector).failOver, (*injector).switchOver, (*injector).sleepRandomly,
				func(i *injector) { i.restart(i.drawMachines(2)) },
			}[random.IntN(5)](i)
		}
		stopClients()
		load.readFinalState()
		load.checkLinearizability()
		if load.undrainedReadCount.Load() == 0 {
			t.Error("no read was answered while an epoch was undrained")
		}
		t.Logf("%d requests, %d refusals, %d reads answered while an epoch was undrained", load.clock.Load()/2, load.refusalCount.Load(), load.undrainedReadCount.Load())
	})
}
