package workload

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// Accounts come into use one by one, stay in use across a failover, and are then
	// left alone, so that no later write hides a wrong result.
	keysPerAccount     = 8
	newAccountInterval = 500 * time.Millisecond
	recentAccountCount = 16

	requestsPerPurge     = 16
	purgeLoadClientCount = 3
	maxPurgeLoadDelay    = 60 * time.Millisecond
)

// PurgeLoad mixes purges of nested prefixes into requests of every kind, and keeps
// multipart uploads open for seconds. It needs a bucket of its own: in a shared one,
// its purges would hide the lost writes of other clients.
type PurgeLoad struct {
	*Driver
	uploads uploadClient
}

// NewPurgeLoad returns a load with an empty history. It ignores options.GetKeyName.
func NewPurgeLoad(options Options) (*PurgeLoad, error) {
	options.GetKeyName = func(key uint32) string { return fmt.Sprintf("account-%d/%d/%d", key/keysPerAccount, key/4%2, key%4) }
	driver, err := NewDriver(options)
	return &PurgeLoad{Driver: driver, uploads: uploadClient{exchange: exchange{driver: driver}}}, err
}

// Run sends requests until ctx ends, and waits for their replies.
func (l *PurgeLoad) Run(ctx context.Context, seed uint64) {
	var clients sync.WaitGroup
	for index := range uint64(purgeLoadClientCount) {
		clients.Go(func() { followPrimary(ctx, rand.New(rand.NewPCG(seed, index)), l.sendRequest) })
	}
	followPrimary(ctx, rand.New(rand.NewPCG(seed, purgeLoadClientCount)), l.uploads.sendRequest)
	clients.Wait()
}

// followPrimary calls sendRequest until ctx ends, and changes the cluster whenever no primary answered.
func followPrimary(ctx context.Context, random *rand.Rand, sendRequest func(topology.Site, *rand.Rand) (isPrimary bool)) {
	for cluster := topology.ClusterA; ctx.Err() == nil; time.Sleep(time.Duration(random.Int64N(int64(maxPurgeLoadDelay)))) {
		if !sendRequest(cluster, random) || random.IntN(10) == 0 {
			cluster = cluster.GetPeer()
		}
	}
}

func (l *PurgeLoad) sendRequest(cluster topology.Site, random *rand.Rand) (isPrimary bool) {
	newest := int(l.history.GetTime() / newAccountInterval)
	account := newest - random.IntN(min(recentAccountCount, newest+1))
	request := Request{Kind: DrawKind(random), Key: uint32(account*keysPerAccount + random.IntN(keysPerAccount)), Cluster: cluster, Node: random.IntN(1 << 16)}
	if random.IntN(requestsPerPurge) > 0 {
		return l.Execute(request).IsPrimary
	}
	components := strings.SplitAfter(l.options.GetKeyName(request.Key), "/")
	return l.purgePrefix(request, strings.Join(components[:1+random.IntN(len(components))], ""))
}

// purgePrefix purges a prefix within the account of request.Key, and records that as a delete
// of each key under the prefix, at the version that the reply gives for the key's shard.
func (l *PurgeLoad) purgePrefix(request Request, prefix string) (isPrimary bool) {
	node := l.GetNode(request).GetIndex()
	current := exchange{driver: l.Driver, client: l.clients[request.Cluster][node]}
	current.beginRequest(http.MethodDelete, prefix, "purge=")
	operation := history.Operation{Kind: history.Delete, IsPurge: true, SentTo: request.Cluster, Cluster: request.Cluster, Node: uint16(node), Start: l.history.GetTime()}
	err := current.client.Do(&current.request, &current.response)
	operation.End = l.history.GetTime()
	current.decodeResult(&operation, err)

	var result purgeResult
	if operation.Outcome == history.Succeeded && (xml.Unmarshal(current.response.Body, &result) != nil || len(result.ShardVersions) == 0) {
		operation.Outcome = history.Unexpected
	}
	for index := range uint32(keysPerAccount) {
		operation.Key = request.Key - request.Key%keysPerAccount + index
		name := l.options.GetKeyName(operation.Key)
		if !strings.HasPrefix(name, prefix) {
			continue
		}
		if operation.Outcome == history.Succeeded {
			version := result.findVersion(name)
			operation.SetWriteVersion(version)
			operation.Epoch, operation.Cluster = version.GetEpoch(), topology.GetOwner(version.GetEpoch()) // A switchover can divide the shards.
		}
		l.history.Append(operation)
	}
	return operation.IsPrimary
}

// purgeResult is the body of the reply to a purge.
type purgeResult struct {
	BucketID      object.BucketID `xml:"BucketId"`
	ShardVersions []string        `xml:"ShardVersion"`
}

func (r *purgeResult) findVersion(name string) history.Version {
	return parseVersion(r.ShardVersions[topology.FindShard(object.Key{Bucket: r.BucketID, Name: name}, len(r.ShardVersions))])
}

// Check reads the final state and checks the load's history. Call it after Run
// has returned and both backlogs are empty.
func (l *PurgeLoad) Check(ctx context.Context) (history.Report, error) {
	err := errors.Join(l.ReadFinalState(ctx, purgeLoadClientCount), l.uploads.checkFinalState(ctx))
	report := history.Check(l.history, history.Options{SearchLinearizations: true, SkipFinalState: err != nil})
	for index := range report.Violations {
		violation := &report.Violations[index]
		violation.Detail = fmt.Sprintf("%s/%s: %s", l.options.Bucket, l.options.GetKeyName(violation.Key), violation.Detail)
	}
	report.Add(l.uploads.report)
	return report, err
}

// WriteText writes the name of the bucket, and then one line per operation on a key.
func (l *PurgeLoad) WriteText(output io.Writer) error {
	_, err := fmt.Fprintf(output, "bucket %s:\n", l.options.Bucket)
	return errors.Join(err, l.history.WriteText(output))
}
