package keysearch

import (
	"context"
	"log/slog"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/maintenance"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/pack/packstore"
	"github.com/epochstore/epochstore/internal/replication"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/scheduler"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/testutil/memnet"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/transporttest"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	bucketName, keyName                 = "photos", "the-searched-key"
	ownerName, guestName, anonymousName = "owner", "guest", "" // Also their access key IDs and secrets.
)

// deployment is two clusters of one node and one shard each. It runs one history at a time, each in a new bucket.
type deployment struct {
	t        *testing.T
	control  *controlGroup
	link     link
	clusters map[topology.Site]*cluster

	lastHistory atomic.Value // The candidate that runHistory has started last, for error messages.
}

type cluster struct {
	shard   *shard.Shard
	gateway *gateway.Gateway
	clients map[string]*s3client.Client // By user name.
}

func getNodeID(site topology.Site) topology.NodeID { return topology.NewNodeID(site, 0) }

// startDeployment must be called in a synctest bubble.
func startDeployment(t *testing.T) *deployment {
	d := &deployment{t: t, control: newControlGroup(), clusters: map[topology.Site]*cluster{}}
	endpoints, proxies := map[topology.Site]*transport.Transport{}, map[topology.Site]*transport.Transport{}
	for _, site := range topology.Clusters {
		// Each cluster has a network of its own, in which a proxy has the identity of its peer.
		network := transporttest.NewNetwork(t, getNodeID(site), getNodeID(site.GetPeer()))
		endpoints[site], proxies[site] = network.StartTransport(getNodeID(site)), network.StartTransport(getNodeID(site.GetPeer()))
	}
	for _, site := range topology.Clusters {
		d.link.interceptRequests(proxies[site], endpoints[site.GetPeer()])
		d.clusters[site] = d.startCluster(endpoints[site])
	}
	d.advanceTime(5 * time.Second) // For the elections.
	return d
}

func (d *deployment) startCluster(endpoint *transport.Transport) *cluster {
	id, files, nodeScheduler := endpoint.GetSelf(), vfs.NewMem(), scheduler.New()
	logger := slog.New(slog.DiscardHandler)
	client := controlClient{group: d.control, site: id.GetSite()}
	files.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40, TotalBytes: 1 << 40})

	disks := disk.NewSet(disk.Options{
		FS: files, Node: id, DeploymentID: "search", Now: time.Now, Scheduler: nodeScheduler, Logger: logger,
		GetReserveBytes: func(uint64) (uint64, uint64) { return 1, 1 },
	})
	packs := packstore.New(packstore.Options{Transport: endpoint, Disks: disks, Scheduler: nodeScheduler, Logger: logger})
	var members packstore.Members // None has a pack disk, so every body goes through the log.
	for index := range 3 {
		members.Nodes = append(members.Nodes, topology.Node{ID: topology.NewNodeID(id.GetSite(), index), FailureDomain: strconv.Itoa(index)})
	}
	packs.SetMembers(members)

	onFatal := func(err error) { d.t.Errorf("node %s: %v", id, err) }
	onViolation := func(err error) { d.t.Errorf("node %s, in or after the history %q: %v", id, d.lastHistory.Load(), err) }
	c := &cluster{shard: shard.New(id.GetSite()).WithPackReader(packs).WithViolationHandler(onViolation)}
	log := require.Value(segmentlog.Open(segmentlog.Options{FS: files, Directory: "log", OnFatal: onFatal, SegmentSize: 256 << 10, CacheBytes: 1 << 20}))
	rows := require.Value(rowstore.Open(rowstore.Options{FS: files, Directory: "index", Log: log, Logger: logger, OnFatal: onFatal, MemoryBytes: 16 << 20}))
	host := require.Value(multiraft.Open(multiraft.Options{
		Node: id, Log: log, Store: rows, Transport: endpoint, OnFatal: onFatal, Logger: logger,
		NewStateMachine: func(multiraft.GroupID) multiraft.StateMachine { return c.shard },
	}))
	router := shardrpc.NewRouter(endpoint, client.GetConfiguration)
	server := shardrpc.NewServer(shardrpc.ServerOptions{Transport: endpoint, Host: host, Scheduler: nodeScheduler, Now: time.Now})
	replicator := replication.Start(replication.Options{
		Transport: endpoint, Router: router, Server: server, Host: host, Scheduler: nodeScheduler, Packs: packs, Logger: logger,
		GetConfiguration: d.control.getReplicationConfiguration, IsShippingUrgent: func() bool { return false }, ReadDeploymentTime: time.Now,
	})
	maintainer := maintenance.Start(maintenance.Options{
		Host: host, Control: client, GetConfiguration: client.GetConfiguration, GetStableVersion: replicator.GetStableVersion,
		ArePackDisksFull: packs.IsFull, IsFreeingUrgent: func() bool { return false }, NeedsEviction: func(*multiraft.Group) bool { return false },
		Scheduler: nodeScheduler, Now: time.Now, Logger: logger,
	})
	replicas := []topology.NodeID{id}
	host.SetGroups([]multiraft.Assignment{{Replicas: replicas, InitialReplicas: replicas}})
	host.ConfirmWatermarks(nil)
	d.t.Cleanup(func() {
		if err := c.shard.CheckCounters(); err != nil {
			onViolation(err)
		}
		maintainer.Close()
		replicator.Close()
		_ = endpoint.Close()
		server.Close()
		packs.Close()
		disks.Close()
		host.Close()
		_, _ = rows.Close(), log.Close()
	})
	c.gateway = gateway.New(gateway.Options{Node: id, Control: client, Router: router, Server: server, Packs: packs, Now: time.Now})
	c.clients = d.serveS3(s3.Options{Gateway: c.gateway, Control: client, Node: id, Logger: logger})
	return c
}

// serveS3 returns a client for each user.
func (d *deployment) serveS3(options s3.Options) map[string]*s3client.Client {
	const address = "localhost:80"
	server, host := s3.NewServer(options), memnet.New().GetHost(options.Node)
	listener := require.Value(host.Listen(address))
	go func() { _ = server.Serve(listener) }()
	clients := map[string]*s3client.Client{}
	for _, name := range []string{ownerName, guestName, anonymousName} {
		clients[name] = require.Value(s3client.New("http://"+address, s3client.Options{
			Credentials: s3client.Credentials{AccessKeyID: name, SecretAccessKey: name}, Timeout: time.Minute,
			Dial: func(ctx context.Context, _ string) (net.Conn, error) {
				return host.DialAddress(ctx, options.Node, address)
			},
		}))
	}
	d.t.Cleanup(func() {
		_ = server.Shutdown(d.t.Context())
		time.Sleep(10 * time.Second) // fasthttp's worker pool checks for its end at this interval.
	})
	return clients
}

// renewConnections makes the next requests to site use connections of the current epoch. On an
// older one a write would wait for a probe, and replication could read its backlog between two cuts.
func (d *deployment) renewConnections(site topology.Site) {
	clients := d.clusters[site].clients
	clients[ownerName].CloseIdleConnections()
	// The listener reads the epoch after it has accepted a connection.
	require.NoError(d.t, clients[ownerName].Do(&s3client.Request{Method: http.MethodHead, Bucket: bucketName}, new(s3client.Response)))
	synctest.Wait()
	for _, client := range clients {
		client.CloseIdleConnections()
	}
}

// advanceTime lets the periodic tasks run. No time passes otherwise.
func (d *deployment) advanceTime(duration time.Duration) {
	d.control.allowsPulls.Store(true)
	time.Sleep(duration)
	synctest.Wait()
	d.control.allowsPulls.Store(false)
}

// readVersions returns what a cluster holds, whatever it believes about the bucket's versioning. It starts no pull.
func (d *deployment) readVersions(site topology.Site) (versions versionList) {
	defer d.control.allowsPulls.Store(d.control.allowsPulls.Swap(false))
	ctx, source := d.t.Context(), d.clusters[site].gateway
	bucket := require.Value(source.ResolveBucket(ctx, bucketName))
	bucket.Bucket = new(*bucket.Bucket)
	bucket.Versioning = control.VersioningEnabled
	for _, listed := range require.Value(source.ListVersions(ctx, bucket, gateway.ListQuery{Limit: 20})).Objects {
		read := version{id: listed.Version.GetID(), isMarker: listed.Version.Flags.IsDeleteMarker(), aclVersion: listed.Version.Version}
		if !read.isMarker {
			read.setRecord(new(require.Value(source.HeadVersion(ctx, bucket, keyName, read.id))))
		}
		versions = append(versions, read)
	}
	return versions
}

func (v *version) setRecord(record *object.Record) {
	findLabel := func(pairs []object.Pair) (label int) {
		for _, pair := range pairs {
			if strings.HasSuffix(pair.Name, labelName) {
				label = require.Value(strconv.Atoi(pair.Value))
			}
		}
		return label
	}
	v.body, v.headers, v.tags = getBodyLabel(int(record.Content.Size)), findLabel(record.Headers.Values), findLabel(record.Tags.Values)
	for _, header := range record.Headers.Values {
		if header.Name == digestHeader {
			v.digest = require.Value(strconv.Atoi(header.Value))
		}
	}
	for _, values := range record.Tags.Alternatives {
		if !object.IsUnconfirmedTagSet(values) {
			v.alternativeTags |= 1 << findLabel(values)
		}
	}
	v.aclVersion, v.isACLCancelled = record.ACL.GetOrigin(), record.ACL.IsCancelled()
	v.hasResetGrants = len(record.ACL.ResetGrants) > 0
	for _, grant := range record.ACL.Grants {
		if grant.IsPublic() {
			v.acl |= aclPublic
		} else if grant.Grantee != record.Content.Owner {
			v.acl |= aclGuest
		}
	}
}
