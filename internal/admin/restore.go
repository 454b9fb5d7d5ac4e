package admin

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

const methodCheckRestoration transport.Method = 940

var restoreAction = transport.Action[gateway.Restoration]{
	Name: "restore_objects", Role: pki.RoleManage, IsRepetitive: true,
	FormatArguments: func(request gateway.Restoration) string {
		return fmt.Sprintf("bucket=%q overwrite=%t", request.Bucket, request.Overwrite)
	},
}

func (s *Server) restoreObject(ctx context.Context, _ topology.NodeID, request gateway.Restoration) (gateway.WriteResult, error) {
	if s.options.RestoreObject == nil {
		return gateway.WriteResult{}, errors.New("a witness stores no objects")
	}
	return s.options.RestoreObject(ctx, request)
}

// checkRestoration returns the error that restoreObject would return, and writes nothing.
func (s *Server) checkRestoration(ctx context.Context, from topology.NodeID, request gateway.Restoration) (gateway.WriteResult, error) {
	request.IsDryRun = true
	return s.restoreObject(ctx, from, request)
}

// RestoreObject has a node of the primary write a retained copy as a new object.
func (c *Client) RestoreObject(ctx context.Context, request gateway.Restoration) (gateway.WriteResult, error) {
	if err := request.CheckBuckets(); err != nil { // A node of release 1.1.0 would ignore NewBucket, and write to Bucket.
		return gateway.WriteResult{}, err
	}
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return gateway.WriteResult{}, err
	}
	if taken.deployment.ClusterVersion < release.VersionRecoveryRules { // A node of an earlier release does not check that the key is settled.
		if err := taken.deployment.requireDrainedEpochs(); err != nil {
			return gateway.WriteResult{}, err
		}
	}
	var node topology.NodeID
	_, err = c.waitForSnapshot(ctx, taken, func(polled *snapshot) error {
		primary := topology.GetOwner(polled.deployment.Epoch)
		for _, state := range polled.shards[primary] { // Any leader is a reachable node.
			node = state.leader
			return nil
		}
		return fmt.Errorf("no node of the primary, cluster %s, is reachable", primary)
	})
	if err != nil {
		return gateway.WriteResult{}, err
	}
	return c.sendRestoration(ctx, node, request)
}

func (c *Client) sendRestoration(ctx context.Context, node topology.NodeID, request gateway.Restoration) (gateway.WriteResult, error) {
	method := methodRestoreObject
	if request.IsDryRun {
		method = methodCheckRestoration
	}
	return transport.CallJSON[gateway.WriteResult](ctx, c.transport, node, transport.LaneRequest, method, request)
}

func (d *deployment) requireDrainedEpochs() error {
	if undrained := (&control.Configuration{Epochs: d.Epochs}).ListEpochs(control.EpochUndrained); len(undrained) > 0 {
		return fmt.Errorf("epochs %v are undrained; repeat the command after the drain", undrained)
	}
	return nil
}
