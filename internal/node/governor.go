package node

import (
	"context"
	"encoding/json"
	"fmt"
	"sync"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/shard/routing"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/topology"
)

// methodReportLoad carries an admission.Report in JSON. The reply is an admission.Grant.
const methodReportLoad = transport.FirstGovernorMethod

// governorShard is the shard whose leader runs its cluster's admission.Governor.
const governorShard topology.ShardID = 0

// startGovernor serves reports while the node leads governorShard, and sends the node's own.
func (n *Node) startGovernor(router *routing.Router, server *shardrpc.Server) {
	governor, cluster := admission.NewGovernor(), n.options.ID.GetSite()
	server.Handle(methodReportLoad, func(request shardrpc.Request) {
		var report admission.Report
		if err := json.Unmarshal(request.Payload, &report); err != nil {
			request.ReplyError(err)
			return
		}
		if n.control.GetConfiguration().Clusters[cluster].Health.GetSymptom(request.From) != "" {
			report.Latencies = nil // Less background work would not cure a slow node.
		}
		if reply, err := json.Marshal(governor.HandleReport(request.From, report)); err != nil {
			request.ReplyError(err)
		} else {
			request.Reply(reply)
		}
	})

	sendReport := func(ctx context.Context, cluster topology.Site, report admission.Report) (grant admission.Grant, err error) {
		if version := n.control.GetConfiguration().ClusterVersion; version < release.VersionKeyUnits {
			return grant, fmt.Errorf("cluster version %d has no governor", version)
		}
		payload, err := json.Marshal(report)
		if err == nil {
			payload, err = router.Call(ctx, routing.Address{Cluster: cluster, Shard: governorShard}, transport.LaneRequest, methodReportLoad, payload)
		}
		if err == nil {
			err = json.Unmarshal(payload, &grant)
		}
		return grant, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	var tasks sync.WaitGroup
	tasks.Go(func() { n.scheduler.RunReports(ctx, cluster, sendReport) })
	tasks.Go(func() { governor.Run(ctx, n.getGovernorLimits) })
	n.stopLater(func() {
		cancel()
		tasks.Wait()
	})
}

func (n *Node) getGovernorLimits() admission.Limits {
	configuration := n.control.GetConfiguration()
	return admission.Limits{NodeCount: configuration.CountNodes(n.options.ID.GetSite()), ProcessorCount: n.options.ProcessorCount, MinObjectRate: configuration.Settings.MinDrainRate}
}
