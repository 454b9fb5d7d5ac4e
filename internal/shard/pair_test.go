package shard

import (
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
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
	now      int64      // True time in Unix milliseconds.
	dates    []testDate // That a cluster has given in an epoch of its own.
}

type testSide struct {
	*testReplica
	peerShipped object.Version
	clockOffset int64
	contents    []object.Version // That reads have shown.
	// highestRead bounds reads of the same content, and highestUnbound those of any.
	highestRead, highestUnbound object.Versions
}

type testMessage struct {
	sender      topology.Site
	merge       Merge
	body        []byte
	shipped     object.Version
	acknowledge *Acknowledge // Nil for a heartbeat.
	entries     []DirtyEntry
	isMerged    bool
}

type testWrite struct {
	version   object.Version
	operation Operation
	registers object.Registers
	body      string
	boundTo   object.Version // The content version of a bound edit.
}

func newTestPair(t testingT) *testPair {
	pair := &testPair{t: t, epoch: 1, now: 1e6, sides: map[topology.Site]*testSide{}}
	for _, cluster := range topology.Clusters {
		pair.sides[cluster] = &testSide{testReplica: newTestReplica(t, cluster)}
	}
	return pair
}

func (p *testPair) logEpoch(cluster topology.Site) {
	p.sides[cluster].run(&AdvanceEpoch{Epoch: p.epoch})
}

// write runs an operation if the cluster's shard is still in one of its own epochs.
func (p *testPair) write(cluster topology.Site, operation Operation, registers object.Registers, flags EditFlags) {
	side := p.sides[cluster]
	if topology.GetOwner(side.GetEpoch()) != cluster {
		return
	}
	var body string
	if operation == OperationPut {
		body = cluster.String() + side.getStatus().Version.String()
	}
	p.now += 1300
	result := side.write(&Write{Operation: operation, Registers: registers, EditFlags: flags, Time: p.now + side.clockOffset, Record: makeInlineRecord(body)}, []byte(body))
	if result.Status != StatusApplied {
		return
	}
	write := testWrite{version: result.Version, operation: operation, registers: registers, body: body}
	if flags&EditBound != 0 {
		write.boundTo = result.Versions[0]
	}
	p.writes = append(p.writes, write)
}

// send puts the shipped version on the link, with an offer if the key is dirty.
func (p *testPair) send(cluster topology.Site) {
	side := p.sides[cluster]
	head, claimed, tail := side.GetDirtyRange()
	if head == claimed && claimed < tail {
		side.run(&Acknowledge{From: head, To: head})
		claimed = tail
	}
	message := &testMessage{sender: cluster, merge: Merge{Epoch: side.GetEpoch(), Time: p.now + side.clockOffset}, shipped: side.getStatus().Shipped}
	if head < claimed {
		entries, err := side.ListDirty(head, claimed)
		require.NoError(p.t, err)
		message.acknowledge = &Acknowledge{From: head, To: claimed}
		message.entries = entries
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
	outcomes := receiver.run(&message.merge, message.body).([]Outcome)
	if slices.Contains(outcomes, OutcomeNeedContent) {
		p.t.Fatalf("message %d carries its body, but the receiver needs content", index)
	}
	receiver.peerShipped = object.MaxVersion(receiver.peerShipped, message.shipped)
	for _, entry := range message.entries {
		if len(outcomes) > 0 {
			message.acknowledge.AddResult(&entry, p.sides[message.sender].ComputeResult(&entry, &message.merge.Offers[0].Record, outcomes[0]))
		} else {
			message.acknowledge.AddResult(&entry, EntryResult{})
		}
	}
	message.entries, message.isMerged = nil, true
}

func (p *testPair) acknowledge(index int) {
	if message := p.messages[index]; message.isMerged && message.acknowledge != nil {
		p.sides[message.sender].run(message.acknowledge)
	}
}

func (p *testPair) collect(cluster topology.Site) {
	side := p.sides[cluster]
	side.run(&CollectTombstones{Stable: object.MinVersion(side.getStatus().Shipped, side.peerShipped), Time: p.now + side.clockOffset})
}

// checkReads fails if a read of either cluster has regressed.
func (p *testPair) checkReads() {
	p.t.Helper()
	for cluster, side := range p.sides {
		record, _ := side.read(testKey)
		if record == nil {
			continue
		}
		if record.Content.Version.After(side.highestRead[0]) {
			side.highestRead = side.highestUnbound
			side.highestRead[0], side.contents = record.Content.Version, append(side.contents, record.Content.Version)
		}
		if !record.IsVisible() {
			continue
		}
		for index, version := range record.GetVersions() {
			if side.highestRead[index].After(version) {
				p.t.Fatalf("%s of cluster %s regressed from %v to %v", object.RegisterNames[index], cluster, side.highestRead[index], version)
			}
			side.highestRead[index] = version
			if !slices.ContainsFunc(p.writes, func(w testWrite) bool { return w.version == version && w.boundTo != object.Version{} }) {
				side.highestUnbound[index] = version
			}
		}
		if side.HoldsEpoch() {
			p.dates = append(p.dates, testDate{record.GetLastModified() / 1000, record.Content.Version})
		}
	}
}

type testDate struct {
	seconds int64
	content object.Version
}

// checkDates fails unless Last-Modified is, in both clusters, after every date given for another content.
func (p *testPair) checkDates() {
	for cluster, side := range p.sides {
		record, _ := side.read(testKey)
		for _, date := range p.dates {
			if record != nil && record.IsVisible() && date.content != record.Content.Version && date.seconds >= record.GetLastModified()/1000 {
				p.t.Fatalf("content %v has the date %d in cluster %s, but content %v had %d", record.Content.Version, record.GetLastModified()/1000, cluster, date.content, date.seconds)
			}
		}
	}
}

// checkLastUploadsSurvive fails unless each upload reached the peer, was replaced by its own cluster, or is retained.
func (p *testPair) checkLastUploadsSurvive() {
	for cluster, side := range p.sides {
		var last testWrite
		for _, w := range p.writes {
			if w.operation != OperationEdit && topology.GetOwner(w.version.Epoch) == cluster {
				last = w
			}
		}
		if last.operation != OperationPut || slices.Contains(p.sides[cluster.GetPeer()].contents, last.version) {
			continue
		}
		if _, body, _, err := side.LocateRetained(testKey, last.version.Epoch, nil); string(body) != last.body {
			p.t.Fatalf("the retained copy of upload %v is %q with error %v, expected %q", last.version, body, err, last.body)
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
	p.checkDates()
	p.checkLastUploadsSurvive()
	p.now += object.MaxDateLead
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
		case record != nil && (w.boundTo == object.Version{} || w.boundTo == record.Content.Version):
			record.SetVersions(w.registers, w.version)
		}
	}
	return record, body
}
