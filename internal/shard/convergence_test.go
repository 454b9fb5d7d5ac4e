package shard

import (
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// clusterSteps are the steps of a history that take a cluster as their argument.
var clusterSteps = map[string]func(*testPair, topology.Site){
	"put":    func(p *testPair, c topology.Site) { p.write(c, OperationPut, 0, 0) },
	"delete": func(p *testPair, c topology.Site) { p.write(c, OperationDelete, 0, 0) },
	"edit-tags": func(p *testPair, c topology.Site) {
		p.write(c, OperationEdit, object.TagsRegister, EditAllowsAbsentKey)
	},
	"edit-acl":     func(p *testPair, c topology.Site) { p.write(c, OperationEdit, object.ACLRegister, EditAllowsAbsentKey) },
	"bind-tags":    func(p *testPair, c topology.Site) { p.write(c, OperationEdit, object.TagsRegister, EditBound) },
	"edit-headers": func(p *testPair, c topology.Site) { p.write(c, OperationEdit, object.HeadersRegister, 0) },
	"bind-headers": func(p *testPair, c topology.Site) { p.write(c, OperationEdit, object.HeadersRegister, EditBound) },
	"log-epoch":    (*testPair).logEpoch,
	"send":         (*testPair).send,
	"collect":      (*testPair).collect,
	"collect-epoch-1": func(p *testPair, c topology.Site) {
		p.sides[c].run(&CollectTombstones{Stable: object.MinVersion(p.sides[c].peerShipped, object.Epoch(1).GetEndVersion())})
	},
	"restart": func(p *testPair, c topology.Site) { p.sides[c].reload() },
}

// runStep runs one step, such as "put a", or "deliver 0" for the first message sent.
func (p *testPair) runStep(step string) {
	p.t.Helper()
	name, argument, _ := strings.Cut(step, " ")
	switch name {
	case "failover":
		p.epoch++
	case "deliver", "acknowledge":
		index, err := strconv.Atoi(argument)
		require.NoError(p.t, err)
		if name == "deliver" {
			p.deliver(index)
		} else {
			p.acknowledge(index)
		}
	default:
		cluster, err := topology.ParseCluster(argument)
		require.NoError(p.t, err)
		clusterSteps[name](p, cluster)
	}
	p.checkReads()
}

// TestHistoriesThatNeedEachRule runs, for each rule of replication, the shortest
// history in which a store without that rule gives a wrong answer.
func TestHistoriesThatNeedEachRule(t *testing.T) {
	for rule, history := range map[string]string{
		"deleting an unknown key leaves a tombstone": "failover; put a; send a; log-epoch b; delete b; deliver 0; acknowledge 0",
		"an edit keeps the content version":          "failover; put a; send a; put a; log-epoch b; deliver 0; edit-tags b; send b; deliver 1",
		"each metadata field has a version":          "failover; put a; send a; edit-acl a; log-epoch b; deliver 0; edit-tags b; send b; deliver 1",
		"a change after the offer stays dirty":       "put a; send a; put a; deliver 0; acknowledge 0",
		"an offer seals older epochs":                "failover; log-epoch b; put b; send b; deliver 0; put a",
		"collection waits for the stable version":    "put a; send a; delete a; send a; deliver 1; collect b; deliver 0",
		"collection tests all four registers": "failover; put a; send a; delete a; send a; log-epoch b; deliver 0; edit-tags b; deliver 1; acknowledge 1; " +
			"send a; deliver 2; acknowledge 2; send a; put a; send a; deliver 3; collect b; deliver 4",
		"a tombstone keeps newer metadata": "failover; put a; send a; delete a; send a; put a; log-epoch b; deliver 0; send a; edit-tags b; deliver 1; deliver 2",
		"a missing record is a tombstone at the stable version": "put a; send a; delete a; send a; deliver 1; acknowledge 1; " +
			"send a; deliver 2; acknowledge 2; send a; deliver 3; collect b; deliver 0",

		"an edit of an absent key leaves the content version alone": "failover; put a; send a; log-epoch b; edit-tags b; send b; deliver 0; acknowledge 0; deliver 1; acknowledge 1",
		"an edit of an absent key writes only its field":            "failover; put a; log-epoch b; edit-tags b; send b; deliver 0",
		"collection waits for an edit of an absent key": "failover; put a; send a; log-epoch b; edit-tags b; send b; deliver 1; acknowledge 1; " +
			"collect b; deliver 0; acknowledge 0",
		"a delete keeps a newer edit of an absent key": "failover; delete a; send a; log-epoch b; edit-tags b; deliver 0; acknowledge 0; send a; deliver 1; collect b",
		"an edit of a missing record writes a tombstone at the stable version": "failover; put a; send a; delete a; log-epoch a; send a; deliver 1; acknowledge 1; " +
			"send a; deliver 2; acknowledge 2; send a; deliver 3; collect-epoch-1 b; edit-tags b; deliver 0",
		"a bound edit counts only on its content": "failover; put a; send a; put a; send a; log-epoch b; deliver 0; bind-tags b; send b; " +
			"deliver 2; acknowledge 2; deliver 1; acknowledge 1",
		"a bound edit keeps the unbound register":          "failover; put a; send a; put a; send a; log-epoch b; edit-tags b; deliver 0; bind-tags b; deliver 1",
		"bound edits are ordered by content version first": "failover; put a; send a; put a; bind-tags a; log-epoch b; deliver 0; bind-tags b; send b; deliver 1",
		"a cancelled bound edit leaves no dirty entry": "failover; put a; send a; delete a; send a; log-epoch b; deliver 0; bind-tags b; deliver 1; acknowledge 1; " +
			"send a; deliver 2; acknowledge 2; send a; deliver 3; collect b",
		"an obsolete bound edit makes no difference": "put a; bind-tags a; send a; put a; send a; deliver 0; deliver 1; acknowledge 1",
		"newer content cancels a bound edit":         "failover; put a; send a; put a; send a; log-epoch b; deliver 0; bind-tags b; deliver 1",
		"two contents that drain in under one edit get two dates": "put a; send a; deliver 0; put a; send a; put a; failover; log-epoch b; edit-headers b; " +
			"send b; deliver 2; acknowledge 2; deliver 1",
	} {
		t.Run(rule, func(t *testing.T) {
			pair := newTestPair(t)
			for step := range strings.SplitSeq(history, "; ") {
				pair.now += 2000 // No tombstone waits for its date to pass.
				pair.runStep(step)
			}
			pair.drainAndCheck()
		})
	}
}

func TestClustersConvergeOverLossyReorderingLink(t *testing.T) {
	stepNames := []string{
		"put", "delete", "edit-tags", "edit-acl", "bind-tags", "edit-headers", "bind-headers", "log-epoch", "collect", "restart", "failover",
		"send", "send", "deliver", "deliver", "deliver", "acknowledge", "acknowledge",
	}
	rapid.Check(t, func(t *rapid.T) {
		pair := newTestPair(t)
		pair.sides[topology.ClusterA].clockOffset = rapid.SampledFrom([]int64{0, 2000, -2000, 30_000, -30_000}).Draw(t, "clock offset")
		for range rapid.IntRange(20, 200).Draw(t, "step count") {
			switch name := rapid.SampledFrom(stepNames).Draw(t, "step"); {
			case clusterSteps[name] != nil || name == "failover":
				pair.runStep(name + " " + rapid.SampledFrom([]string{"a", "b"}).Draw(t, "cluster"))
			case len(pair.messages) > 0: // Draws favor small numbers, and so recent messages.
				age := rapid.IntRange(0, len(pair.messages)-1).Draw(t, "message age")
				pair.runStep(name + " " + strconv.Itoa(len(pair.messages)-1-age))
			}
		}
		pair.drainAndCheck()
	})
}
