package shard

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

//msgp:ignore lifetimeIndex lifetimeNode lifetimeEntry

// No tombstone is collected during a drain, so any number of them can lie between a write and the version that it found. An object
// with many rows in object.NamespaceVersions therefore has a lifetime index: a B-tree of their positions, in which each entry
// also has the latest removal in its subtree. It finds the highest version that existed at a write in two root-to-leaf paths. It is local to the cluster.

// prefixLifetimeNode is the row prefix of: bucket, node number, name -> lifetimeNode. The root has number zero.
const prefixLifetimeNode = 'K'

// maxLifetimeEntryCount bounds lifetimeNode.entries. Nodes are split, and deleted when they are empty, but never joined.
const maxLifetimeEntryCount = 32

// lifetimeEntry describes a row in a leaf, and otherwise a subtree.
type lifetimeEntry struct {
	position object.VersionID // No row of the subtree is beneath it, and every row of the preceding entries is.
	end      object.Version   // The highest getLifetimeEnd of those rows.
	child    uint64           // Zero in a leaf.
}

type lifetimeNode struct {
	lastNumber uint64          // In the root: the highest number that a node has had.
	entries    []lifetimeEntry // In ascending order of position.
}

// lifetimeIndex is the index of one object. It caches nodes, so it is invalid after a change through another lifetimeIndex.
type lifetimeIndex struct {
	rows  rowReader
	key   object.Key
	nodes map[uint64]*lifetimeNode
}

// beforeHighestVersion is a write at which only the visible versions exist.
var beforeHighestVersion = object.HighestVersion.GetPrevious()

// getLifetimeEnd returns the removal of the version in the row of key, object.HighestVersion if it is visible, and zero if it has yet to arrive.
func getLifetimeEnd(key object.Key, record *object.Record) object.Version {
	switch {
	case record.IsVisible():
		return object.HighestVersion
	case isRemoval(key, record):
		return record.Content.Version
	}
	return object.Version{}
}

func openLifetimeIndex(rows rowReader, key object.Key) *lifetimeIndex {
	return &lifetimeIndex{rows: rows, key: key, nodes: map[uint64]*lifetimeNode{}}
}

func (i *lifetimeIndex) makeNodeKey(number uint64) []byte {
	return append(binary.BigEndian.AppendUint64(appendPositionKey(nil, prefixLifetimeNode, uint64(i.key.Bucket)), number), i.key.Name...)
}

// appendEncoding appends the fields as unsigned varints. The low bit of a doubled child says that an end other than object.HighestVersion follows. The layout is part of the storage format.
func (n *lifetimeNode) appendEncoding(buffer []byte) []byte {
	buffer = binary.AppendUvarint(buffer, n.lastNumber)
	for _, entry := range n.entries {
		if buffer = appendVersionID(buffer, entry.position); entry.end == object.HighestVersion {
			buffer = binary.AppendUvarint(buffer, entry.child<<1)
		} else {
			buffer = appendVersion(binary.AppendUvarint(buffer, entry.child<<1|1), entry.end)
		}
	}
	return buffer
}

func (n *lifetimeNode) decodeRow(rowKey []byte, row rowstore.Row) error {
	observeRowRead()
	decoder := summaryDecoder{data: row.Value}
	n.lastNumber, n.entries = decoder.readInteger(), make([]lifetimeEntry, 0, maxLifetimeEntryCount+1)
	for len(decoder.data) > 0 && !decoder.isTruncated {
		entry := lifetimeEntry{position: decoder.readVersionID(), end: object.HighestVersion}
		child := decoder.readInteger()
		if entry.child = child >> 1; child&1 != 0 {
			entry.end = decoder.readVersion()
		}
		n.entries = append(n.entries, entry)
	}
	if decoder.isTruncated {
		return fmt.Errorf("decode row %q: %x is not a node of a lifetime index", rowKey, row.Value)
	}
	return nil
}

// countThrough returns the number of entries at or beneath position.
func (n *lifetimeNode) countThrough(position object.VersionID) int {
	count, found := slices.BinarySearchFunc(n.entries, position, func(entry lifetimeEntry, position object.VersionID) int { return entry.position.Compare(position) })
	if found {
		count++
	}
	return count
}

// makeParentEntry returns the entry for n, which must not be empty.
func (n *lifetimeNode) makeParentEntry(number uint64) lifetimeEntry {
	parent := lifetimeEntry{position: n.entries[0].position, child: number}
	for _, entry := range n.entries {
		parent.end = object.MaxVersion(parent.end, entry.end)
	}
	return parent
}

// loadNode returns an empty node if there is no row.
func (i *lifetimeIndex) loadNode(number uint64) (*lifetimeNode, error) {
	if node := i.nodes[number]; node != nil {
		return node, nil
	}
	node, rowKey := new(lifetimeNode), i.makeNodeKey(number)
	row, found, err := i.rows.Get(rowKey)
	if found {
		err = node.decodeRow(rowKey, row)
	}
	i.nodes[number] = node
	return node, err
}

// findPosition returns the highest row beneath position, or at it if includesPosition is set, whose lifetime ends after write. It is zero if there is none.
func (i *lifetimeIndex) findPosition(position object.VersionID, includesPosition bool, write object.Version) (object.VersionID, error) {
	return i.searchSubtree(0, position, includesPosition, write)
}

func (i *lifetimeIndex) searchSubtree(number uint64, position object.VersionID, includesPosition bool, write object.Version) (found object.VersionID, err error) {
	node, err := i.loadNode(number)
	for index := node.countThrough(position) - 1; index >= 0 && err == nil && found == (object.VersionID{}); index-- {
		switch entry := &node.entries[index]; {
		case !entry.end.After(write), entry.position == position && !includesPosition:
		case entry.child == 0:
			found = entry.position
		default:
			found, err = i.searchSubtree(entry.child, position, includesPosition, write)
		}
	}
	return found, err
}

// setLifetime stores the end of the row at position. Zero removes the row from the index.
func (i *lifetimeIndex) setLifetime(tx *transaction, position object.VersionID, end object.Version) error {
	root, err := i.loadNode(0)
	if err != nil {
		return err
	}
	lastNumber := root.lastNumber
	isChanged, err := i.updateSubtree(tx, root, lifetimeEntry{position: position, end: end})
	if len(root.entries) > maxLifetimeEntryCount {
		root.lastNumber++
		root.entries = i.storeChild(tx, root.lastNumber, &lifetimeNode{entries: root.entries})
	}
	if isChanged || root.lastNumber != lastNumber {
		i.storeNode(tx, 0, root)
	}
	return err
}

// updateSubtree puts row into the subtree of node, and stores the nodes beneath that. It reports whether it has changed node.
func (i *lifetimeIndex) updateSubtree(tx *transaction, node *lifetimeNode, row lifetimeEntry) (isChanged bool, err error) {
	end := node.countThrough(row.position)
	start := end
	var replacements []lifetimeEntry
	if len(node.entries) == 0 || node.entries[0].child == 0 {
		if end > 0 && node.entries[end-1].position == row.position {
			start--
		}
		if row.end != (object.Version{}) {
			replacements = append(replacements, row)
		}
	} else {
		start, end = max(end, 1)-1, max(end, 1)
		number := node.entries[start].child
		child, err := i.loadNode(number)
		if err == nil {
			isChanged, err = i.updateSubtree(tx, child, row)
		}
		if !isChanged || err != nil {
			return false, err
		}
		replacements = i.storeChild(tx, number, child)
	}
	isChanged = !slices.Equal(node.entries[start:end], replacements)
	node.entries = slices.Replace(node.entries, start, end, replacements...)
	return isChanged, nil
}

// storeChild stores node, in two halves if it has too many entries. It returns the entries for its parent.
func (i *lifetimeIndex) storeChild(tx *transaction, number uint64, node *lifetimeNode) (parents []lifetimeEntry) {
	if root, half := i.nodes[0], len(node.entries)/2; len(node.entries) > maxLifetimeEntryCount {
		root.lastNumber++
		parents = i.storeChild(tx, root.lastNumber, &lifetimeNode{entries: slices.Clone(node.entries[half:])})
		node.entries = node.entries[:half]
	}
	if i.storeNode(tx, number, node); len(node.entries) == 0 {
		return nil
	}
	return slices.Insert(parents, 0, node.makeParentEntry(number))
}

func (i *lifetimeIndex) storeNode(tx *transaction, number uint64, node *lifetimeNode) {
	if i.nodes[number] = node; len(node.entries) == 0 {
		node.lastNumber = 0 // As when the node is loaded again.
		tx.batch.Delete(i.makeNodeKey(number))
		return
	}
	tx.buffers.value = node.appendEncoding(tx.buffers.value[:0])
	tx.batch.Set(i.makeNodeKey(number), tx.buffers.value, rowstore.Body{})
}

// countLifetimeNode compares each entry of the node in row with what it describes.
func (r *recount) countLifetimeNode(rowKey []byte, row rowstore.Row) error {
	var node lifetimeNode
	if err := node.decodeRow(rowKey, row); err != nil {
		return err
	}
	key := object.Key{Bucket: object.BucketID(decodePositionKey(rowKey)), Name: string(rowKey[objectKeyHeaderSize+8:])}
	index := openLifetimeIndex(r.rows, key)
	if binary.BigEndian.Uint64(rowKey[objectKeyHeaderSize:]) != 0 {
		r.addStored(rowKey, "the number of parents", 1)
	}
	for _, entry := range node.entries {
		var isValid bool
		if entry.child == 0 {
			var version recordRow
			if err := version.loadStored(r.rows, key.MakeVersionKey(entry.position)); err != nil {
				return err
			}
			isValid = version.exists && entry.end == getLifetimeEnd(version.key, &version.Record)
			if r.state.hasLifetimeIndexes() {
				r.addStored(makeSummaryKey(key), "the number of rows in the lifetime index", 1)
			}
		} else {
			child, err := index.loadNode(entry.child)
			if err != nil {
				return err
			}
			isValid = len(child.entries) > 0 && child.makeParentEntry(entry.child) == entry
			r.addRecomputed(index.makeNodeKey(entry.child), "the number of parents", 1)
		}
		if !isValid {
			r.addRecomputed(rowKey, "the number of outdated entries", 1)
		}
	}
	return nil
}
