package monitoring

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// mergeRecord writes record into one cluster without marking it dirty, which is
// the state that a lost offer would leave behind.
func (f *fixture) mergeRecord(site topology.Site, name string, record object.Record) {
	f.t.Helper()
	client, err := operator.Dial(f.GetConfig())
	f.RequireNoError(err)
	defer client.Close()
	configuration, err := client.DownloadCatalog(f.NewContext())
	f.RequireNoError(err)

	self := topology.NewNodeID(topology.Witness, 0)
	tlsConfig, err := f.GetConfig().LoadTLS(self.String())
	f.RequireNoError(err)
	peer, err := transport.New(transport.Options{Self: self, Nodes: configuration.Nodes, TLS: tlsConfig})
	f.RequireNoError(err)
	defer peer.Close()

	key := object.Key{Bucket: configuration.GetBucket(bucket).ID, Name: name}
	address := shardrpc.Address{Cluster: site, Shard: topology.FindShard(key, configuration.ShardCount)}
	router := shardrpc.NewRouter(peer, func() *control.Configuration { return configuration })
	f.RequireNoError(router.Propose(f.NewContext(), address, &shard.Merge{SenderIncarnation: 1, RestoreMissing: true, Offers: []shard.Offer{{Key: key, Record: record}}}))
}

func TestVerifyFindsAndRepairsDivergenceUnderLoad(t *testing.T) {
	f := startFixture(t)
	f.uploadObjects(clusterA, 1, "body")
	f.RunCommand("switchover", "--to", "b")
	f.WaitUntilDrained()

	driver := f.NewDriver(clusterB)
	ctx, stopLoad := context.WithCancel(t.Context())
	var load sync.WaitGroup
	defer load.Wait()
	defer stopLoad()
	load.Go(func() {
		driver.RunClients(ctx, workload.ClientOptions{ClientCount: 8, KeyCount: 50, Seed: 1, Interval: time.Millisecond})
	})
	f.WaitUntil("the load runs", func() bool { return driver.GetHistory().Len() > 200 })
	for range 5 {
		f.RunCommand("verify", "--wait=1m")
	}
	f.WaitUntil("the digests agree under load", func() bool {
		result, err := runJSON[admin.VerifyResult](f, "verify", "--quick", "--wait=1m")
		f.RequireNoError(err)
		return result.ScannedShardCount == 0 && result.Objects[clusterB] > 0
	})

	// Epoch 1 is drained, so both clusters must have all of its versions.
	lost := object.Version{Epoch: 1, Sequence: 1000}
	var empty object.Record
	empty.SetVersions(object.AllRegisters, lost)
	f.mergeRecord(clusterA, "only in a\n", empty)
	f.mergeRecord(clusterB, "only in b", empty)
	f.mergeRecord(clusterB, "key0", object.Record{Tags: object.Tags{Version: lost, Values: []object.Pair{{Name: "label", Value: "lost"}}}})

	for _, mode := range []string{"--quick=false", "--quick"} {
		output, err := f.TryCommand("verify", "--wait=1m", mode)
		if err == nil {
			t.Errorf("verify %s succeeded on diverged clusters", mode)
		}
		f.requireContains(output,
			"diverged 1.1,1.1,1.1,1.1 1.1,1.1,1.1000,1.1 tags photos/key0",
			`absent content,headers,tags,acl "photos/only in a\n"`,
			"missing absent 1.1000,1.1000,1.1000,1.1000 content,headers,tags,acl photos/only in b")
	}

	// Each step repairs one key: an object that one cluster has is copied only on request.
	for index, flags := range [][]string{nil, {"--restore-from=a"}, {"--restore-from=b"}} {
		result, err := runJSON[admin.VerifyResult](f, append([]string{"verify", "--repair", "--wait=1m"}, flags...)...)
		if expectedCount := int64(3 - index); result.DifferenceCount != expectedCount || result.RepairedCount != 1 || (err == nil) != (expectedCount == 1) {
			t.Fatalf("verify --repair %v returned %+v and %v, expected 1 of %d keys repaired", flags, result, err, expectedCount)
		}
	}
	f.requireContains(f.RunCommand("verify", "--wait=1m"), "The clusters agree")
	if inspection, _ := runJSON[admin.Inspection](f, "inspect", bucket, "key0"); inspection.Clusters[clusterA].Tags["label"] != "lost" {
		t.Errorf("key0 on cluster a is %+v, expected the repaired tag", inspection.Clusters[clusterA])
	}
}

// A later write to a key must not hide that an earlier one never reached the other cluster.
func TestVerifyFailsWhileAnUnshippedKeyIsRewritten(t *testing.T) {
	f := startFixture(t)
	f.CutLink()
	f.uploadObjects(clusterA, 1, "unshipped")

	var output string
	exitError := make(chan error, 1)
	go func() {
		var err error
		output, err = f.TryCommand("verify", "--wait=1s")
		exitError <- err
	}()
	for len(exitError) == 0 {
		f.uploadObjects(clusterA, 1, "rewritten")
	}
	if <-exitError == nil {
		t.Error("verify succeeded although cluster b has no version of key0")
	}
	f.requireContains(output, "1 shards have not shipped")
	if output, err := f.TryCommand("verify", "--wait=1s", "--quick"); err == nil {
		t.Errorf("verify --quick succeeded although cluster b has no version of key0:\n%s", output)
	}
}
