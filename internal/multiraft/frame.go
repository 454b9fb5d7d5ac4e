package multiraft

import (
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/storage/segmentlog"
	"github.com/epochstore/epochstore/internal/topology"
)

// A frame is a sequence of items for any number of groups. Each item starts
// with its group ID and its kind.
type itemKind uint8

const (
	itemMessage itemKind = iota
	itemProbe
	itemProbeReply
	itemHeartbeat // A message with heartbeatFields.
	itemExtendedProbeReply
	itemAbsenceReport
	itemShutdownNotice     // It has no fields, and needs release.VersionKeyUnits.
	itemRestoredProbeReply // An itemExtendedProbeReply with isRestored. It needs release.VersionSettledKeys.
	itemCommitLatency      // See reportCommitLatencies. It needs release.VersionSettledKeys.
)

// maxFrameBytes is the size at which a frame is sent before the end of the round.
const maxFrameBytes = 1 << 20

// frameItem is a decoded item. Only the fields that kind selects are set.
type frameItem struct {
	group     GroupID
	kind      itemKind
	message   raftpb.Message
	heartbeat heartbeatFields
	probe     probe
	reply     probeReply
	absence   absenceReport

	commitLatency time.Duration
}

func (w *partWriter) writeMessage(group GroupID, message *raftpb.Message) {
	w.writeUvarints(uint64(group), uint64(itemMessage))
	w.writeRaftFields(message)
}

func (w *partWriter) writeHeartbeat(group GroupID, message *raftpb.Message, fields heartbeatFields) {
	w.writeUvarints(uint64(group), uint64(itemHeartbeat), uint64(fields.sendTime), fields.appliedIndex,
		uint64(fields.shortage)|encodeBool(fields.isFillingDisk)<<fillingDiskBit|encodeBool(fields.isThrottling)<<throttlingBit|
			encodeBool(fields.lacksRoomToCompact)<<lacksRoomToCompactBit|uint64(fields.linkPenalty)<<linkPenaltyBit,
		encodeBool(fields.requestsLeadership), fields.baseIndex, fields.exportIndex,
		fields.progress.matchIndex, fields.progress.streamingIndex, fields.progress.snapshotIndex)
	w.writeRaftFields(message)
}

// writeRaftFields omits From and To, which the connection supplies, and Snapshot:
// a MsgSnap only tells the follower to fetch one.
func (w *partWriter) writeRaftFields(message *raftpb.Message) {
	w.writeUvarints(uint64(message.Type), message.Term, message.LogTerm,
		message.Index, message.Commit, encodeBool(message.Reject), message.RejectHint)
	w.scratch = appendBytes(w.scratch, message.Context)
	w.writeEntries(message.Entries)
}

func (w *partWriter) writeProbe(group GroupID, request probe) {
	w.writeUvarints(uint64(group), uint64(itemProbe), request.nonce, request.last.Term, request.last.Index, uint64(request.incarnation))
}

func (w *partWriter) writeProbeReply(group GroupID, reply probeReply) {
	kind := itemProbeReply
	if reply.isRestored {
		kind = itemRestoredProbeReply
	} else if reply.isExtended {
		kind = itemExtendedProbeReply
	}
	w.writeUvarints(uint64(group), uint64(kind), reply.nonce, reply.term, reply.last.Term, reply.last.Index,
		reply.appliedIndex, encodeBool(reply.isConfirmed), encodeBool(reply.isLeader), encodeBool(reply.isSenderBehind))
	w.scratch = appendMembership(w.scratch, reply.membership)
	w.writeUvarints(reply.detachedLast.Term, reply.detachedLast.Index)
	if reply.isExtended {
		w.writeUvarints(reply.baseline.Term, reply.baseline.Index, encodeBool(reply.isRecovering), encodeBool(reply.isVerified), reply.lostLast.Term, reply.lostLast.Index, encodeBool(reply.isAbsenceRecent))
		w.writeAbsenceFields(reply.absence)
		w.writeUvarints(encodeBool(reply.followsGracefulStop))
	}
}

func (w *partWriter) writeAbsenceReport(group GroupID, report absenceReport) {
	w.writeUvarints(uint64(group), uint64(itemAbsenceReport))
	w.writeAbsenceFields(report)
}

func (w *partWriter) writeCommitLatency(group GroupID, latency time.Duration) {
	w.writeUvarints(uint64(group), uint64(itemCommitLatency), uint64(latency))
}

func (d *decoder) readFrameItem(item *frameItem) {
	item.group, item.kind, item.heartbeat = GroupID(d.readUvarint()), itemKind(d.readUvarint()), heartbeatFields{}
	switch item.kind {
	case itemHeartbeat:
		sendTime, appliedIndex, space := d.readUvarint(), d.readUvarint(), d.readUvarint()
		item.heartbeat = heartbeatFields{
			sendTime: time.Duration(sendTime), appliedIndex: appliedIndex,
			shortage: segmentlog.Shortage(space), isFillingDisk: space>>fillingDiskBit&1 != 0, linkPenalty: LinkPenalty(space >> linkPenaltyBit),
			isThrottling: space>>throttlingBit&1 != 0, lacksRoomToCompact: space>>lacksRoomToCompactBit&1 != 0, requestsLeadership: d.readBool(),
			baseIndex: d.readUvarint(), exportIndex: d.readUvarint(),
			progress: groupProgress{matchIndex: d.readUvarint(), streamingIndex: d.readUvarint(), snapshotIndex: d.readUvarint()},
		}
		fallthrough
	case itemMessage:
		item.message = raftpb.Message{
			Type: raftpb.MessageType(d.readUvarint()), Term: d.readUvarint(), LogTerm: d.readUvarint(),
			Index: d.readUvarint(), Commit: d.readUvarint(), Reject: d.readBool(), RejectHint: d.readUvarint(),
			Context: d.readBytes(),
		}
		item.message.Entries = d.readEntries(item.message.Index + 1)
	case itemProbe:
		item.probe = probe{nonce: d.readUvarint(), last: d.readEntryID(), incarnation: uint32(d.readUvarint())}
	case itemProbeReply, itemExtendedProbeReply, itemRestoredProbeReply:
		item.reply = probeReply{
			nonce: d.readUvarint(), term: d.readUvarint(), last: d.readEntryID(), appliedIndex: d.readUvarint(),
			isConfirmed: d.readBool(), isLeader: d.readBool(), isSenderBehind: d.readBool(), membership: d.readMembership(),
			detachedLast: d.readEntryID(), isExtended: item.kind != itemProbeReply, isRestored: item.kind == itemRestoredProbeReply,
		}
		if item.reply.isExtended {
			item.kind, item.reply.baseline, item.reply.isRecovering = itemProbeReply, d.readEntryID(), d.readBool()
			item.reply.isVerified, item.reply.lostLast = d.readBool(), d.readEntryID()
			item.reply.isAbsenceRecent, item.reply.absence = d.readBool(), d.readAbsenceReport()
			item.reply.followsGracefulStop = d.readBool()
		}
	case itemAbsenceReport:
		item.absence = d.readAbsenceReport()
	case itemCommitLatency:
		item.commitLatency = time.Duration(d.readUvarint())
	case itemShutdownNotice:
	default:
		d.fail()
	}
}

type destination struct {
	node topology.NodeID
	lane transport.Lane
}

func getDestination(group GroupID, node topology.NodeID) destination {
	if group.IsControl() {
		return destination{node, transport.LaneControl}
	}
	return destination{node, transport.LaneRaft}
}

// outbox collects one frame per peer and lane during a round of the Raft loop.
type outbox struct {
	host    *Host
	frames  map[destination]*partWriter
	pending []destination
	// refused lists the destinations whose frames the transport did not accept.
	refused []destination
}

// getFrame returns the frame to which the caller adds one item.
func (o *outbox) getFrame(group GroupID, node topology.NodeID) *partWriter {
	to := getDestination(group, node)
	frame := o.frames[to]
	switch {
	case frame == nil:
		frame = &partWriter{}
		o.frames[to] = frame
		fallthrough
	case frame.getLength() == 0:
		o.pending = append(o.pending, to)
	case frame.getLength() >= maxFrameBytes:
		o.sendFrame(to)
	}
	return frame
}

func (o *outbox) flushFrames() {
	for _, to := range o.pending {
		o.sendFrame(to)
	}
	o.pending = o.pending[:0]
}

func (o *outbox) sendFrame(to destination) {
	frame := o.frames[to]
	if !o.host.sendFrame(to, frame) {
		o.refused = append(o.refused, to)
	}
}

// sendFrame sends and resets frame, and reports whether the transport accepted it.
func (h *Host) sendFrame(to destination, frame *partWriter) bool {
	h.counters.framesSent.Add(1)
	defer frame.reset()
	return h.options.Transport.Send(to.node, to.lane, methodFrame, frame.finishParts()...)
}
