package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// LossKind is a kind of data that a rebuild or a shard restore loses only if its write-off covers that kind.
type LossKind string

const (
	// LossOfReplicas is what only the discarded replicas have: unshipped writes, and retained and held copies.
	LossOfReplicas LossKind = "replicas"
	// LossOfBodies is the bodies that the source of the copy cannot read.
	LossOfBodies LossKind = "bodies"
)

// writeOffScope is the write-off of one command. If kinds is empty, it covers the kind that applies, provided that only one does.
type writeOffScope struct {
	isEnabled bool
	kinds     []LossKind
}

func (w writeOffScope) permitsKind(kind LossKind) bool {
	return w.isEnabled && (len(w.kinds) == 0 || slices.Contains(w.kinds, kind))
}

// narrowToSource returns the write-off that remains for LossOfReplicas. If source is incomplete, one without kinds is spent on its bodies.
func (w writeOffScope) narrowToSource(source *sourceState) writeOffScope {
	if w.isEnabled && len(w.kinds) == 0 && len(source.listIncompleteShards()) > 0 {
		w.kinds = []LossKind{LossOfBodies}
	}
	return w
}

// checkLosses returns a refusal that lists every kind of loss that applies, unless w covers them all. Either argument is nil if its kind does not apply.
func (w writeOffScope) checkLosses(replicaLoss, bodyLoss error) error {
	coversReplicas, coversBodies := w.permitsKind(LossOfReplicas), w.permitsKind(LossOfBodies)
	switch {
	case replicaLoss != nil && bodyLoss != nil && (!coversReplicas || !coversBodies || len(w.kinds) == 0):
		return fmt.Errorf("two kinds of loss apply, and nothing was changed.\n%s: %w\n%s: %w\n"+
			"Start the stopped nodes on their disks, or give up both with --write-off=%[1]s,%[3]s", LossOfReplicas, describeReplicaLoss(replicaLoss), LossOfBodies, bodyLoss)
	case replicaLoss != nil && !coversReplicas:
		return describeReplicaLoss(replicaLoss)
	case bodyLoss != nil && !coversBodies:
		return fmt.Errorf("%w; start the nodes of either cluster on their disks, or give up what cannot be read with --write-off", bodyLoss)
	}
	return nil
}

func isReplicaLoss(err error) bool {
	return errors.Is(err, control.ErrUndrained) || errors.Is(err, control.ErrRetainedCopies)
}

// describeReplicaLoss adds the extent of LossOfReplicas to an error that names only its first instance. It returns any other error unchanged.
func describeReplicaLoss(err error) error {
	if !isReplicaLoss(err) {
		return err
	}
	return fmt.Errorf("%w (a write-off gives up all that only the discarded replicas have: unshipped writes, retained copies, and held copies of deleted or overwritten objects)", err)
}

// findReplicaLoss returns the error with which the control group would refuse command, which has no write-off, for LossOfReplicas.
// The control group's clock decides whether held copies have expired, so they count here only if the refusal must list them beside bodyLoss.
func findReplicaLoss(c *control.Configuration, command control.Command, cluster topology.Site, bodyLoss error) error {
	if _, err := c.Apply(command, time.Now()); errors.Is(err, control.ErrUndrained) || (bodyLoss != nil && isReplicaLoss(err)) {
		return err
	}
	return c.CheckUnrecordedHolds(cluster, time.Now())
}

// writeOffLaterDamage serves a repeated command: it writes off the bodies of those running copies to shards of cluster whose source
// is known to be damaged. Nil selects every shard. A copy whose source is intact or unreachable keeps waiting for every body.
func (o *Operator) writeOffLaterDamage(ctx context.Context, cluster topology.Site, shards []topology.ShardID) error {
	configuration := o.GetConfiguration()
	if shards == nil {
		shards = listShards(configuration.ShardCount)
	}
	shards = slices.DeleteFunc(slices.Clone(shards), func(shard topology.ShardID) bool { return !configuration.Clusters[cluster].AwaitsCopy(shard) })
	if len(shards) == 0 {
		return nil
	}
	return o.writeOffBodies(ctx, cluster, o.fetchSourceState(ctx, cluster.GetPeer(), shards).damaged)
}

// writeOffBodies lets the copies to shards of cluster end without the bodies that its peer cannot read.
func (o *Operator) writeOffBodies(ctx context.Context, cluster topology.Site, shards []topology.ShardID) error {
	if len(shards) == 0 || o.GetConfiguration().ClusterVersion < release.VersionKeyUnits {
		return nil
	}
	if _, err := o.Submit(ctx, control.WriteOffBodies{Cluster: cluster, Shards: shards}); err != nil {
		return fmt.Errorf("the copy has started, but the unreadable bodies of shards %v are not written off; repeat the command: %w", shards, err)
	}
	return nil
}
