package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// testPair is one shard in both clusters, with a single key and a link that the
// test controls. It checks the guarantees after every step.
type testPair struct {
	t        testingT
	epoch    object.Epoch
	sides    map[topology.Site]*testSide
	messages []*testMessage
	writes   []testWrite
}

type testSide struct {
	*testReplica
	peerShipped object.Version
	highestRead [object.RegisterCount]object.Version
}

type testMessage struct {
	sender      topology.Site
	merge       Merge
	body        []byte
	shipped     object.Version
	acknowledge *Acknowledge // Nil for a heartbeat.
	isMerged    bool
}

type testWrite struct {
	version   object.Version
	operation Operation
	registers object.Registers
	body      string
}

func newTestPair(t testingT) *testPair {
	pair := &testPair{t: t, epoch: 1, sides: map[topology.Site]*testSide{}}
	for _, cluster := range topology.Clusters {
		pair.sides[cluster] = &testSide{testReplica: newTestReplica(t, cluster)}
	}
	return pair
}

func (p *testPair) logEpoch(cluster topology.Site) {
	p.sides[cluster].run(&AdvanceEpoch{Epoch: p.epoch})
}

// write runs an operation if the cluster's shard is still in one of its own epochs.
func (p *testPair) write(cluster topology.Site, operation Operation, registers object.Registers) {
	side := p.sides[cluster]
	if topology.GetOwner(side.GetEpoch()) != cluster {
		return
	}
	var body string
	if operation == OperationPut {
		body = cluster.String() + side.getStatus().Version.String()
	}
	result := side.write(&Write{Operation: operation, Registers: registers, Record: makeInlineRecord(body)}, []byte(body))
	if result.Status == StatusApplied {
		p.writes = append(p.writes, testWrite{result.Version, operation, registers, body})
	}
}

// send puts the shipped version on the link, with an offer if the key is dirty.
func (p *testPair) send(cluster topology.Site) {
	side := p.sides[cluster]
	head, claimed, tail := side.GetDirtyRange()
	if head == claimed && claimed < tail {
		side.run(&Acknowledge{From: head, To: head})
		claimed = tail
	}
	message := &testMessage{sender: cluster, merge: Merge{Epoch: side.GetEpoch()}, shipped: side.getStatus().Shipped}
	if head < claimed {
		entries, err := side.ListDirty(head, claimed)
		requireNoError(p.t, err)
		message.acknowledge = &Acknowledge{From: head, To: claimed}
		for index := range entries {
			message.acknowledge.AddResult(&entries[index], nil, 0)
		}
		if record, body := side.read(testKey); record != nil {
			message.merge.Offers, message.body = []Offer{{Key: testKey, Record: *record, HasBody: body != nil}}, body
		}
	}
	p.messages = append(p.messages, message)
}

// deliver may be called for any message, any number of times.
func (p *testPair) deliver(index int) {
	message := p.messages[index]
	receiver := p.sides[message.sender.GetPeer()]
	if slices.Contains(receiver.run(&message.merge, message.body).([]Outcome), OutcomeNeedContent) {
		p.t.Fatalf("message %d carries its body, but the receiver needs content", index)
	}
	receiver.peerShipped = object.MaxVersion(receiver.peerShipped, message.shipped)
	message.isMerged = true
}

func (p *testPair) acknowledge(index int) {
	if message := p.messages[index]; message.isMerged && message.acknowledge != nil {
		p.sides[message.sender].run(message.acknowledge)
	}
}

func (p *testPair) collect(cluster topology.Site) {
	side := p.sides[cluster]
	side.run(&CollectTombstones{Stable: object.MinVersion(side.getStatus().Shipped, side.peerShipped)})
}

// checkReads fails if a read of either cluster has regressed.
func (p *testPair) checkReads() {
	p.t.Helper()
	for cluster, side := range p.sides {
		record, _ := side.read(testKey)
		if record == nil {
			continue
		}
		for index, version := range record.GetVersions() {
			if record.IsVisible() && side.highestRead[index].After(version) {
				p.t.Fatalf("%s of cluster %s regressed from %v to %v", object.RegisterNames[index], cluster, side.highestRead[index], version)
			}
			if record.IsVisible() || index == 0 {
				side.highestRead[index] = object.MaxVersion(side.highestRead[index], version)
			}
		}
	}
}

// drainAndCheck ships everything, and compares both clusters with a single
// store that ran the writes in version order.
func (p *testPair) drainAndCheck() {
	p.t.Helper()
	for range 3 { // At most two rounds of offers, then the final shipped versions.
		for _, cluster := range topology.Clusters {
			p.logEpoch(cluster)
			p.send(cluster)
			p.deliver(len(p.messages) - 1)
			p.acknowledge(len(p.messages) - 1)
			p.checkReads()
		}
	}
	expected, expectedBody := p.replayWrites()
	for cluster, side := range p.sides {
		p.collect(cluster)
		record, body := side.read(testKey)
		if status := side.getStatus(); status.BacklogObjects != 0 || status.BacklogBytes != 0 {
			p.t.Fatalf("cluster %s still has a backlog: %+v", cluster, status)
		}
		if expected == nil && record != nil {
			p.t.Fatalf("cluster %s holds %+v, expected no record", cluster, record)
		}
		if expected != nil && (record == nil || record.GetVersions() != expected.GetVersions() || string(body) != expectedBody) {
			p.t.Fatalf("cluster %s holds %+v with body %q, expected versions %v with body %q", cluster, record, body, expected.GetVersions(), expectedBody)
		}
	}
}

func (p *testPair) replayWrites() (record *object.Record, body string) {
	for _, w := range slices.SortedFunc(slices.Values(p.writes), func(x, y testWrite) int { return x.version.Compare(y.version) }) {
		switch {
		case w.operation == OperationDelete:
			record = nil
		case w.operation == OperationPut:
			record, body = new(object.Record), w.body
			record.SetVersions(object.AllRegisters, w.version)
		case record != nil:
			record.SetVersions(w.registers, w.version)
		}
	}
	return record, body
}
