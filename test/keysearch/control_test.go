package keysearch

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// controlGroup applies the commands of the control group at once, for both clusters.
type controlGroup struct {
	initial       *control.Configuration // It has the users and no bucket.
	configuration atomic.Pointer[control.Configuration]
	allowsPulls   atomic.Bool
	// clockOffset is how far the control voters' clocks are ahead of the nodes'. It is nil except in a history with object lock.
	clockOffset atomic.Pointer[time.Duration]
}

func newControlGroup() *controlGroup {
	configuration := &control.Configuration{
		ClusterVersion: release.MaxClusterVersion, Epoch: 1, ShardCount: 1, Catalog: control.NewCatalog(),
		Clusters: map[topology.Site]*control.Cluster{}, Settings: control.Settings{MinDrainRate: control.DefaultMinDrainRate},
	}
	for _, site := range topology.Clusters {
		configuration.Clusters[site] = &control.Cluster{Incarnation: 1, Placement: [][]topology.NodeID{{getNodeID(site)}}}
		configuration.Nodes = append(configuration.Nodes, topology.Node{ID: getNodeID(site), FailureDomain: "rack"})
	}
	g := new(controlGroup)
	g.configuration.Store(configuration)
	for _, name := range []string{ownerName, guestName} {
		g.applyCommand(control.CreateUser{Name: name, Key: control.AccessKey{ID: name, Secret: control.Secret(name)}})
	}
	g.initial = g.configuration.Load()
	return g
}

func (g *controlGroup) applyCommand(command control.Command) {
	g.configuration.Store(require.Value(g.configuration.Load().Apply(command, time.Now())))
}

func (g *controlGroup) getPrimary() topology.Site { return g.configuration.Load().GetPrimary() }

// readClock needs a clockOffset.
func (g *controlGroup) readClock() time.Time { return time.Now().Add(*g.clockOffset.Load()) }

func (g *controlGroup) getBucket() *control.Bucket {
	return g.configuration.Load().GetBucket(bucketName)
}

// replaceBucket forgets the earlier epochs, which must have drained, and creates the bucket with a new ID.
func (g *controlGroup) replaceBucket() {
	next := *g.configuration.Load()
	next.Catalog, next.Forks, next.DrainedThrough = g.initial.Catalog, nil, next.Epoch-1
	next.Epochs = []control.EpochRecord{{Epoch: next.Epoch, Reason: control.ReasonInitial, State: control.EpochActive}}
	g.configuration.Store(&next)
	g.applyCommand(control.CreateBucket{Name: bucketName, Owner: next.FindUser(ownerName).ID})
}

func (g *controlGroup) activatePendingEpoch() {
	g.applyCommand(control.ActivateEpoch{Epoch: g.configuration.Load().Pending.Epoch})
}

// getReplicationConfiguration hides the undrained epochs unless allowsPulls is set.
// A request then starts no pull, as if the peer were unreachable.
func (g *controlGroup) getReplicationConfiguration() *control.Configuration {
	configuration := g.configuration.Load()
	if !g.allowsPulls.Load() {
		configuration = new(*configuration)
		configuration.DrainedThrough = configuration.Epoch - 1
	}
	return configuration
}

// controlClient is one cluster's view of a controlGroup. Its lease never lapses.
type controlClient struct {
	*controlrpc.Client // Nil. It supplies the methods that no step calls.
	group              *controlGroup
	site               topology.Site
}

func (c controlClient) GetConfiguration() *control.Configuration       { return c.group.configuration.Load() }
func (controlClient) WaitForCatalog(context.Context) error             { return nil }
func (controlClient) AdmitUpload(context.Context) func()               { return func() {} }
func (controlClient) HoldForwarding() bool                             { return false }
func (controlClient) ConfirmWrite(context.Context, object.Epoch) error { return nil }
func (controlClient) ReleaseWrite()                                    {}

func (controlClient) WaitWithinLease(ctx context.Context, _ object.Epoch, wait func(context.Context)) error {
	wait(ctx)
	return nil
}

func (controlClient) ConfirmRead(begun controlrpc.RoleStatus) controlrpc.RoleStatus { return begun }

func (c controlClient) Refresh(context.Context) (*control.Configuration, error) {
	return c.GetConfiguration(), nil
}

func (controlClient) AuditUserFailure(control.AuditEntry) {}

func (controlClient) DecryptSecret(key *control.AccessKey) (string, error) {
	return string(key.Secret), nil
}

func (c controlClient) AcquireWrite(context.Context) (object.Epoch, error) {
	if c.group.getPrimary() != c.site {
		return 0, control.ErrNotPrimary
	}
	return c.GetConfiguration().Epoch, nil
}

func (c controlClient) BeginRead(context.Context) (controlrpc.RoleStatus, error) {
	return c.GetRole(), nil
}

func (c controlClient) GetRole() controlrpc.RoleStatus {
	configuration, role := c.GetConfiguration(), controlrpc.RoleStandby
	if configuration.GetPrimary() == c.site {
		role = controlrpc.RolePrimary
	}
	return controlrpc.RoleStatus{Role: role, Cluster: c.site, Primary: configuration.GetPrimary(), Epoch: configuration.Epoch, Undrained: configuration.HasUndrainedEpoch()}
}

func (controlClient) CorrectWriteTime(_ context.Context, local time.Time) time.Time { return local }

// ReadMajorityTime fails without a clockOffset, so nothing expires during such a history.
func (c controlClient) ReadMajorityTime(context.Context) (controlrpc.MajorityTime, error) {
	offset := c.group.clockOffset.Load()
	if offset == nil {
		return controlrpc.MajorityTime{}, context.DeadlineExceeded
	}
	now := time.Now().Add(*offset)
	return controlrpc.MajorityTime{Earliest: now, Latest: now, Median: now}, nil
}

func (controlClient) ConfirmAdoption(context.Context, *control.Configuration) error { return nil }

func (c controlClient) SetBucketObjectLock(_ context.Context, change control.SetBucketObjectLock) (*control.Configuration, error) {
	next, err := c.GetConfiguration().Apply(change, time.Now())
	if err == nil {
		c.group.configuration.Store(next)
	}
	return next, err
}
