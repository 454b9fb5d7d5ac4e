package multiraft

import (
	"encoding/binary"
	"errors"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/epochstore/epochstore/internal/topology"
)

// Frames, log records and the applied state are sequences of unsigned varints
// and byte strings. They are encoded by hand so that entry data is never copied:
// writers pass it on as a separate part and readers return sub-slices.

var errMalformed = errors.New("truncated or malformed encoding")

func appendUvarints(buffer []byte, values ...uint64) []byte {
	for _, value := range values {
		buffer = binary.AppendUvarint(buffer, value)
	}
	return buffer
}

func appendBytes(buffer, value []byte) []byte {
	return append(binary.AppendUvarint(buffer, uint64(len(value))), value...)
}

func appendNodes(buffer []byte, nodes []topology.NodeID) []byte {
	buffer = binary.AppendUvarint(buffer, uint64(len(nodes)))
	for _, node := range nodes {
		buffer = binary.AppendUvarint(buffer, uint64(node))
	}
	return buffer
}

func encodeBool(value bool) uint64 {
	if value {
		return 1
	}
	return 0
}

// decoder reads from the front of remaining. After an error it returns zero values.
type decoder struct {
	remaining []byte
	err       error
}

func (d *decoder) fail() { d.remaining, d.err = nil, errMalformed }

func (d *decoder) readUvarint() uint64 {
	value, length := binary.Uvarint(d.remaining)
	if length <= 0 {
		d.fail()
		return 0
	}
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readBool() bool { return d.readUvarint() != 0 }

// readCount reads the number of items that follow, each of at least one byte.
func (d *decoder) readCount() int {
	count := d.readUvarint()
	if count > uint64(len(d.remaining)) {
		d.fail()
		return 0
	}
	return int(count)
}

// readBytes returns a length-prefixed string that aliases the input, or nil if it is empty.
func (d *decoder) readBytes() []byte {
	length := d.readCount()
	if length == 0 {
		return nil
	}
	value := d.remaining[:length:length]
	d.remaining = d.remaining[length:]
	return value
}

func (d *decoder) readEntryID() EntryID {
	return EntryID{Term: d.readUvarint(), Index: d.readUvarint()}
}

func (d *decoder) readNodes() []topology.NodeID {
	var nodes []topology.NodeID
	for range d.readCount() {
		nodes = append(nodes, topology.NodeID(d.readUvarint()))
	}
	return nodes
}

// readEntries reads what partWriter.writeEntries wrote, numbering the entries from firstIndex.
func (d *decoder) readEntries(firstIndex uint64) []raftpb.Entry {
	count := d.readCount()
	if count == 0 {
		return nil
	}
	entries := make([]raftpb.Entry, count)
	for offset := range entries {
		entries[offset] = d.readEntry(firstIndex + uint64(offset))
	}
	return entries
}

func (d *decoder) readEntry(index uint64) raftpb.Entry {
	return raftpb.Entry{Index: index, Term: d.readUvarint(), Type: raftpb.EntryType(d.readUvarint()), Data: d.readBytes()}
}

// partWriter builds a payload as a list of parts whose concatenation is the encoding.
type partWriter struct {
	scratch   []byte // Holds everything except entry data.
	partStart int    // Offset in scratch of the bytes that are in no part yet.
	parts     [][]byte
	dataBytes int // Total length of the entry data in parts.
}

func (w *partWriter) getLength() int { return len(w.scratch) + w.dataBytes }

func (w *partWriter) writeUvarints(values ...uint64) {
	w.scratch = appendUvarints(w.scratch, values...)
}

func (w *partWriter) writeEntries(entries []raftpb.Entry) {
	w.writeUvarints(uint64(len(entries)))
	for index := range entries {
		w.writeEntry(&entries[index])
	}
}

// writeEntry ends the payload with entry.Data, which it does not copy.
func (w *partWriter) writeEntry(entry *raftpb.Entry) {
	w.writeUvarints(entry.Term, uint64(entry.Type), uint64(len(entry.Data)))
	w.parts = append(w.parts, w.scratch[w.partStart:], entry.Data)
	w.partStart = len(w.scratch)
	w.dataBytes += len(entry.Data)
}

// finishParts returns the parts, which are valid until reset.
func (w *partWriter) finishParts() [][]byte {
	w.parts = append(w.parts, w.scratch[w.partStart:])
	return w.parts
}

func (w *partWriter) reset() {
	clear(w.parts)
	*w = partWriter{scratch: w.scratch[:0], parts: w.parts[:0]}
}
