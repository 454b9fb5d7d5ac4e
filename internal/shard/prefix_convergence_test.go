package shard

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// The prefixes are nested, and one of them equals a key.
var (
	historyNames    = []string{"p", "p/k", "p/q/1", "p/q/2", "z"}
	historyPrefixes = []string{"p", "p/", "p/q/", "p/q/1"}
)

// testPrefixHistory runs steps on a testLink, and checks the guarantees after each.
type testPrefixHistory struct {
	*testLink
	epoch        object.Epoch
	offers       []*testOffer
	writes       []testHistoryWrite
	plannedSweep map[*testEndpoint]*SweepPrefixes
	highestReads map[*testEndpoint]map[string]*object.Record
}

type testHistoryWrite struct {
	version   object.Version
	operation Operation
	name      string
	issuer    *testEndpoint
}

func (w testHistoryWrite) affectsName(name string) bool {
	return name == w.name || (w.operation == OperationDeletePrefix && strings.HasPrefix(name, w.name))
}

func newPrefixHistory(t testingT) *testPrefixHistory {
	link := newTestLink(t)
	return &testPrefixHistory{
		testLink: link, epoch: 1, plannedSweep: map[*testEndpoint]*SweepPrefixes{},
		highestReads: map[*testEndpoint]map[string]*object.Record{link.a: {}, link.b: {}},
	}
}

// runStep runs a step such as "a put p/k", or "deliver 0" for the first offer sent.
func (h *testPrefixHistory) runStep(step string) {
	h.t.Helper()
	words := append(strings.Fields(step), "")
	switch index, _ := strconv.Atoi(words[1]); words[0] {
	case "failover":
		h.epoch++
	case "deliver":
		h.offers[index].deliver()
	case "acknowledge":
		h.offers[index].acknowledge()
	case "a":
		h.runClusterStep(h.a, words[1], words[2])
	case "b":
		h.runClusterStep(h.b, words[1], words[2])
	default:
		h.t.Fatalf("unknown step %q", step)
	}
	for _, endpoint := range h.listEndpoints() {
		h.checkReads(endpoint)
	}
}

func (h *testPrefixHistory) runClusterStep(endpoint *testEndpoint, action, name string) {
	switch action {
	case "put":
		h.runWrite(endpoint, OperationPut, name)
	case "delete":
		h.runWrite(endpoint, OperationDelete, name)
	case "edit":
		h.runWrite(endpoint, OperationEdit, name)
	case "purge":
		h.runWrite(endpoint, OperationDeletePrefix, name)
	case "send":
		h.offers = append(h.offers, endpoint.readOffer(makeNamedKey(name)))
	case "send-prefix":
		h.offers = append(h.offers, endpoint.readOffer(makeNamedKey(name).MakePrefixKey()))
	case "ship", "heartbeat":
		endpoint.shipKey(makeNamedKey(name))
	case "ship-prefix":
		endpoint.shipKey(makeNamedKey(name).MakePrefixKey())
	case "sweep":
		endpoint.sweepPrefixes()
	case "plan-sweep":
		h.plannedSweep[endpoint] = endpoint.planSweep()
	case "plan-partial-sweep":
		h.plannedSweep[endpoint] = truncateSteps(endpoint.planSweep())
	case "apply-sweep":
		if command := h.plannedSweep[endpoint]; command != nil {
			endpoint.run(command)
		}
	case "collect":
		endpoint.collectTombstones()
	case "log-epoch":
		endpoint.run(&AdvanceEpoch{Epoch: h.epoch})
	case "restart":
		endpoint.reload()
	default:
		h.t.Fatalf("unknown action %q", action)
	}
}

// truncateSteps ends each step of command after its first row.
func truncateSteps(command *SweepPrefixes) *SweepPrefixes {
	for index := range command.Steps {
		if step := &command.Steps[index]; len(step.RowKeys) > 0 {
			step.RowKeys, step.IsLast = step.RowKeys[:1], false
		}
	}
	return command
}

func (h *testPrefixHistory) runWrite(endpoint *testEndpoint, operation Operation, name string) {
	if !endpoint.HoldsEpoch() {
		return
	}
	write := &Write{Operation: operation, Key: makeNamedKey(name), Record: makeInlineRecord(name), Registers: object.TagsRegister}
	if operation == OperationEdit && endpoint.GetEpoch() > 1 {
		write.EditFlags = EditAllowsAbsentKey
	}
	if result := endpoint.write(write, []byte(name)); result.Status == StatusApplied {
		h.writes = append(h.writes, testHistoryWrite{result.Version, operation, name, endpoint})
	}
}

// checkReads compares the reads of every key with the earlier ones, with the writes
// that the peer counts as shipped, and with a listing and a scan.
func (h *testPrefixHistory) checkReads(endpoint *testEndpoint) {
	h.t.Helper()
	var visible, scanned []object.Key
	for _, name := range historyNames {
		record, _ := endpoint.read(makeNamedKey(name))
		h.checkProgress(endpoint, name, record)
		if record == nil || !record.IsVisible() {
			continue
		}
		visible = append(visible, makeNamedKey(name))
		for _, write := range h.writes {
			shown := record.Content.Version
			if write.operation == OperationEdit {
				shown = record.Tags.Version
			}
			if write.affectsName(name) && write.version.After(shown) && (write.issuer == endpoint || !write.version.After(write.issuer.getStatus().Shipped)) {
				h.t.Fatalf("cluster %s shows %q at %v without the shipped or local write at %v", endpoint.cluster, name, shown, write.version)
			}
		}
	}
	require.NoError(h.t, endpoint.ScanRecords(object.Key{}, func(key object.Key, record *object.Record) bool {
		if record.IsVisible() {
			scanned = append(scanned, key)
		}
		return true
	}))
	if listed, _ := endpoint.listKeys(makeNamedKey("")); !slices.Equal(listed, visible) || !slices.Equal(scanned, visible) {
		h.t.Fatalf("cluster %s lists %v and scans %v, expected %v", endpoint.cluster, listed, scanned, visible)
	}
}

func (h *testPrefixHistory) checkProgress(endpoint *testEndpoint, name string, record *object.Record) {
	h.t.Helper()
	highest := h.highestReads[endpoint][name]
	if highest == nil {
		highest = new(object.NewTombstone(object.Version{}))
	}
	switch {
	case record == nil:
		highest.Content.Deleted = true
	case !record.IsVisible():
		highest.Content = object.Content{Deleted: true, Version: object.MaxVersion(highest.Content.Version, record.Content.Version)}
	case highest.Content.Deleted && !record.Content.Version.After(highest.Content.Version):
		h.t.Fatalf("cluster %s resurrected %q at %v", endpoint.cluster, name, record.Content.Version)
	case highest.FindNewerRegisters(record) != 0:
		h.t.Fatalf("%q of cluster %s regressed from %v to %v", name, endpoint.cluster, highest.GetVersions(), record.GetVersions())
	default:
		highest = record
	}
	h.highestReads[endpoint][name] = highest
}

// checkConvergence requires both clusters to end with exactly the objects of a single store that ran
// the writes in version order, and with no other record, even if every offer then arrives again.
func (h *testPrefixHistory) checkConvergence() {
	h.t.Helper()
	h.runStep("a log-epoch")
	h.finishMaintenance()
	for index := range h.offers {
		h.runStep("deliver " + strconv.Itoa(index))
	}
	slices.SortFunc(h.writes, func(x, y testHistoryWrite) int { return x.version.Compare(y.version) })
	for _, endpoint := range h.listEndpoints() {
		var expectedKeys []object.Key
		for _, name := range historyNames {
			expected := h.replayWrites(name)
			if expected == nil {
				continue
			}
			expectedKeys = append(expectedKeys, makeNamedKey(name))
			if record, body := endpoint.read(makeNamedKey(name)); record == nil || record.GetVersions() != expected.GetVersions() || string(body) != name {
				h.t.Fatalf("cluster %s ends with %+v for %q, expected versions %v", endpoint.cluster, record, name, expected.GetVersions())
			}
		}
		if keys := endpoint.listStoredKeys(); !slices.Equal(keys, expectedKeys) || len(endpoint.state.prefixes.Lengths) > 0 {
			h.t.Fatalf("cluster %s ends with keys %v and prefix lengths %v, expected keys %v", endpoint.cluster, keys, endpoint.state.prefixes.Lengths, expectedKeys)
		}
	}
}

func (h *testPrefixHistory) replayWrites(name string) (record *object.Record) {
	for _, write := range h.writes {
		switch {
		case !write.affectsName(name):
		case write.operation == OperationPut:
			record = new(object.Record)
			record.SetVersions(object.AllRegisters, write.version)
		case write.operation != OperationEdit:
			record = nil
		case record != nil:
			record.Tags.Version = write.version
		}
	}
	return record
}

// TestPrefixHistoriesThatNeedEachRule runs, for each rule of prefix deletes, a short
// history in which a store without that rule gives a wrong answer.
func TestPrefixHistoriesThatNeedEachRule(t *testing.T) {
	histories := map[string]string{
		"a read applies the prefix tombstone before the sweep": "failover; a put p/k; b log-epoch; b purge p/; b ship-prefix p/",
		"for a merge, a missing record is a tombstone at the prefix tombstone": "a put p/k; a send p/k; a purge p/; a ship-prefix p/; b sweep; " +
			"deliver 0; acknowledge 0; a heartbeat; b collect",
		"an edit of a missing record writes a tombstone at the prefix tombstone": "failover; a put p/k; a send p/k; a purge p/; a log-epoch; " +
			"a ship-prefix p/; b sweep; b edit p/k; deliver 0; acknowledge 0; a heartbeat; b collect",
		"an unshipped prefix tombstone holds back the shipped version": "failover; a put p/k; b log-epoch; b purge p/",
		"a prefix tombstone is collected only at the stable version":   "a put p/k; a send p/k; a purge p/; a ship-prefix p/; b sweep; b collect; deliver 0",
		"a prefix tombstone is collected only after its sweep": "a purge p/; a sweep; a put p/k; a ship p/k; a purge p/; a ship-prefix p/; " +
			"b heartbeat; a collect",
		"a newer prefix tombstone restarts the sweep": "a purge p/; a plan-sweep; a put p/k; a ship p/k; a purge p/; a apply-sweep; a ship-prefix p/; " +
			"b heartbeat; a collect",
		"a restarted sweep returns to its first row": "a put p/k; a put p/q/1; a purge p/; a plan-partial-sweep; a apply-sweep; a put p/k; a purge p/",
		"the sweep also visits tombstones": "failover; a put p/k; a send p/k; a purge p/; b log-epoch; b edit p/k; a ship-prefix p/; b sweep; " +
			"deliver 0; acknowledge 0; a heartbeat; b collect; deliver 0",
		"the sweep keeps metadata that is newer than the prefix tombstone": "failover; a purge p/; a put p/k; a log-epoch; a send p/k; " +
			"b log-epoch; b edit p/k; b ship p/k; a ship-prefix p/; a heartbeat; b sweep; deliver 0; acknowledge 0",
		"the sweep merges the tombstone into a record that it keeps": "a put p/k; a send p/k; a purge p/; a sweep; deliver 0; acknowledge 0; " +
			"a ship-prefix p/; b heartbeat; a collect",
		"the sweep keeps a dirty record and its entry": "failover; a put p/k; b log-epoch; b put p/k; b purge p/; b sweep; b ship p/k",
		"the highest of nested prefix tombstones applies": "a purge p/q/; a put p/q/1; a purge p; a put p/q/2; a put p/k; a purge p/q/2; " +
			"a ship-prefix p/q/; b heartbeat; a sweep; a collect",
	}
	for _, rule := range slices.Sorted(maps.Keys(histories)) { // A planted defect must give the same first failure in every run.
		t.Run(rule, func(t *testing.T) {
			history := newPrefixHistory(t)
			for step := range strings.SplitSeq(histories[rule], "; ") {
				history.runStep(step)
			}
			history.checkConvergence()
		})
	}
}

func TestNestedPrefixesAndPartialSweepsConverge(t *testing.T) {
	actions := []string{
		"put", "put", "delete", "edit", "send", "send", "ship", "purge", "purge", "send-prefix", "ship-prefix", "deliver", "deliver", "acknowledge", "heartbeat",
		"sweep", "plan-sweep", "plan-partial-sweep", "apply-sweep", "apply-sweep", "collect", "collect", "log-epoch", "restart", "failover", "ship-all",
	}
	rapid.Check(t, func(t *rapid.T) {
		history := newPrefixHistory(t)
		for range rapid.IntRange(20, 150).Draw(t, "step count") {
			action, cluster := rapid.SampledFrom(actions).Draw(t, "action"), rapid.SampledFrom([]string{"a ", "b "}).Draw(t, "cluster")
			switch action {
			case "ship-all":
				history.shipAll()
			case "failover":
				history.runStep(action)
			case "deliver", "acknowledge":
				if count := len(history.offers); count > 0 {
					history.runStep(action + " " + strconv.Itoa(count-rapid.IntRange(1, count).Draw(t, "offer age")))
				}
			case "purge", "send-prefix", "ship-prefix":
				history.runStep(cluster + action + " " + rapid.SampledFrom(historyPrefixes).Draw(t, "prefix"))
			default:
				history.runStep(cluster + action + " " + rapid.SampledFrom(historyNames).Draw(t, "name"))
			}
		}
		history.checkConvergence()
	})
}
