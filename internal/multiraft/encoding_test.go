package multiraft

import (
	"bytes"
	"reflect"
	"testing"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/storage/segmentlog"
)

func encodeItems(items []frameItem) []byte {
	var writer partWriter
	for _, item := range items {
		switch item.kind {
		case itemMessage:
			writer.writeMessage(item.group, &item.message)
		case itemHeartbeat:
			writer.writeHeartbeat(item.group, &item.message, item.heartbeat)
		case itemProbe:
			writer.writeProbe(item.group, item.probe)
		case itemProbeReply:
			writer.writeProbeReply(item.group, item.reply)
		case itemAbsenceReport:
			writer.writeAbsenceReport(item.group, item.absence)
		}
	}
	return bytes.Join(writer.finishParts(), nil)
}

func decodeItems(frame []byte) ([]frameItem, error) {
	var items []frameItem
	input := decoder{remaining: frame}
	for len(input.remaining) > 0 {
		var item frameItem
		input.readFrameItem(&item)
		items = append(items, item)
	}
	return items, input.err
}

var sampleItems = []frameItem{
	{group: 7, kind: itemMessage, message: raftpb.Message{
		Type: raftpb.MsgApp, Term: 9, LogTerm: 8, Index: 300, Commit: 299, Reject: true, RejectHint: 5, Context: []byte("context"),
		Entries: []raftpb.Entry{{Term: 8, Index: 301}, {Term: 9, Index: 302, Type: raftpb.EntryConfChange, Data: []byte("data")}},
	}},
	{
		kind: itemHeartbeat, message: raftpb.Message{Type: raftpb.MsgHeartbeatResp, Term: 9, Context: []byte("read"), Entries: []raftpb.Entry{{Term: 9, Index: 1}}},
		heartbeat: heartbeatFields{
			sendTime: 1 << 40, appliedIndex: 298, shortage: segmentlog.ShortageNoEdits, isFillingDisk: true, isThrottling: true, lacksRoomToCompact: true, requestsLeadership: true,
			baseIndex: 100, exportIndex: 150, progress: groupProgress{matchIndex: 200, streamingIndex: 250, snapshotIndex: 260},
		},
	},
	{group: ControlGroup, kind: itemProbe, probe: probe{nonce: 1 << 63, last: EntryID{2, 3}}},
	{kind: itemProbeReply, reply: probeReply{
		nonce: 1, term: 2, last: EntryID{3, 4}, appliedIndex: 5, isConfirmed: true,
		membership: membership{voters: allNodes[:4], learners: allNodes[4:], incoming: allNodes[3:4], outgoing: allNodes[2:3]},
	}},
	{kind: itemProbeReply, reply: probeReply{
		membership: membership{voters: threeNodes, learners: allNodes[4:]}, isExtended: true, baseline: EntryID{1, 2}, isVerified: true,
		lostLast: unknownEntry, absence: absenceReport{term: 3, tick: 4, voters: allNodes[3:]}, isAbsenceRecent: true, followsGracefulStop: true,
	}},
	{group: ControlGroup, kind: itemAbsenceReport, absence: absenceReport{term: 3, tick: 4, voters: allNodes[3:]}},
}

func TestFrameRoundTrip(t *testing.T) {
	decoded, err := decodeItems(encodeItems(sampleItems))
	if err != nil || !reflect.DeepEqual(decoded, sampleItems) {
		t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, sampleItems)
	}
}

func FuzzFrame(f *testing.F) {
	f.Add(encodeItems(sampleItems))
	f.Fuzz(func(t *testing.T, frame []byte) {
		items, err := decodeItems(frame)
		if err != nil {
			return
		}
		if decoded, err := decodeItems(encodeItems(items)); err != nil || !reflect.DeepEqual(decoded, items) {
			t.Fatalf("decoded %+v with error %v, expected %+v", decoded, err, items)
		}
	})
}

// FuzzRecords checks that no two records make the replay panic or leave a commit index outside the log.
func FuzzRecords(f *testing.F) {
	f.Add(recordAppend, []byte{0, 2, 1, 1, 1, 2, 2, 0, 1, 'x'}, recordAppend, []byte{0, 2, 1, 4, 2, 4, 2, 0, 1, 'y'})
	f.Add(recordUnlinkedAppend, []byte{0, 2, 1, 1, 2, 2, 0, 1, 'x'}, recordState, []byte{0, 2, 1, 2, 0, 0, 0, 1, 1})
	f.Fuzz(func(t *testing.T, firstKind uint8, first []byte, secondKind uint8, second []byte) {
		p := &replayer{replicas: map[GroupID]*storedReplica{}}
		visitRecord := func(kind uint8, payload []byte) error {
			return p.VisitEntry(segmentlog.Entry{Kind: kind, Location: segmentlog.Location{Length: uint32(len(payload))}, Payload: payload, IsIntact: true})
		}
		if visitRecord(firstKind, first) != nil || visitRecord(secondKind, second) != nil {
			return
		}
		for _, stored := range p.replicas {
			if stored == nil {
				continue
			}
			if stored.reconcileWithTable(initialEntry); stored.hardState.Commit > stored.log.getLastIndex() {
				t.Fatalf("commit index %d exceeds last index %d", stored.hardState.Commit, stored.log.getLastIndex())
			}
		}
	})
}
