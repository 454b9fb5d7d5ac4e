package shard

import (
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// clusterSteps are the steps of a history that take a cluster as their argument.
var clusterSteps = map[string]func(*testPair, topology.Site){
	"put":       func(p *testPair, c topology.Site) { p.write(c, OperationPut, 0) },
	"delete":    func(p *testPair, c topology.Site) { p.write(c, OperationDelete, 0) },
	"edit-tags": func(p *testPair, c topology.Site) { p.write(c, OperationEdit, object.TagsRegister) },
	"edit-acl":  func(p *testPair, c topology.Site) { p.write(c, OperationEdit, object.ACLRegister) },
	"log-epoch": (*testPair).logEpoch,
	"send":      (*testPair).send,
	"collect":   (*testPair).collect,
	"restart":   func(p *testPair, c topology.Site) { p.sides[c].reload() },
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
		requireNoError(p.t, err)
		if name == "deliver" {
			p.deliver(index)
		} else {
			p.acknowledge(index)
		}
	default:
		cluster, err := topology.ParseCluster(argument)
		requireNoError(p.t, err)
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
	} {
		t.Run(rule, func(t *testing.T) {
			pair := newTestPair(t)
			for step := range strings.SplitSeq(history, "; ") {
				pair.runStep(step)
			}
			pair.drainAndCheck()
		})
	}
}

func TestClustersConvergeOverLossyReorderingLink(t *testing.T) {
	stepNames := []string{
		"put", "delete", "edit-tags", "edit-acl", "log-epoch", "collect", "restart", "failover",
		"send", "send", "deliver", "deliver", "deliver", "acknowledge", "acknowledge",
	}
	rapid.Check(t, func(t *rapid.T) {
		pair := newTestPair(t)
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
