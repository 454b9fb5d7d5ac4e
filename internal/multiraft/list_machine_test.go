package multiraft

import (
	"bytes"
	"encoding/binary"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

var listLengthKey = []byte("length")

// listMachine appends each command to a list, as the body of a row. The result
// of a command is its index in the list.
type listMachine struct {
	table     *rowstore.Table
	length    uint64
	published atomic.Uint64
	isStalled *atomic.Bool
	// backgroundApplyTime is the duration of each command of minBackgroundSliceBytes, in nanoseconds.
	backgroundApplyTime atomic.Int64
}

func getItemKey(index uint64) []byte { return binary.BigEndian.AppendUint64([]byte("item"), index) }

func (m *listMachine) Load(table *rowstore.Table) error {
	if m.table == nil {
		m.table = table
	}
	m.length = 0
	row, found, err := table.Get(listLengthKey)
	if found {
		m.length = binary.BigEndian.Uint64(row.Value)
	}
	m.Publish()
	return err
}

func (m *listMachine) Apply(batch *rowstore.Batch, commands []Command) error {
	for m.isStalled.Load() {
		time.Sleep(time.Millisecond)
	}
	for index := range commands {
		command := &commands[index]
		if applyTime := m.backgroundApplyTime.Load(); applyTime > 0 && len(command.Data) == minBackgroundSliceBytes {
			time.Sleep(time.Duration(applyTime))
		}
		batch.Set(getItemKey(m.length), nil, rowstore.Body{Location: command.Location, CRC: computeItemCRC(command.Data)})
		command.Result = m.length
		m.length++
	}
	batch.Set(listLengthKey, binary.BigEndian.AppendUint64(nil, m.length), rowstore.Body{})
	return nil
}

func (m *listMachine) Publish() { m.published.Store(m.length) }

func (m *listMachine) readItems() ([]string, error) {
	items := make([]string, m.published.Load())
	for index := range items {
		key := getItemKey(uint64(index))
		row, _, err := m.table.Get(key)
		if err != nil {
			return nil, err
		}
		body, err := m.table.ReadBody(key, row.Body, nil)
		if err != nil {
			return nil, err
		}
		items[index] = string(body)
	}
	return items, nil
}

// listItemBodies describes a command as one body.
func listItemBodies(_ GroupID, command []byte) []CommandBody {
	return []CommandBody{{Length: int64(len(command)), CRC: computeItemCRC(command)}}
}

// itemNumberLength is the number of digits with which an item starts. The rest is padding.
const itemNumberLength = 8

// computeItemCRC returns the CRC that item has with intact padding. Damage to
// the padding thus costs only the body, and damage to the number the whole record.
func computeItemCRC(item []byte) uint32 {
	intact := bytes.Repeat([]byte("x"), len(item))
	copy(intact, item[:min(itemNumberLength, len(item))])
	return object.ComputeCRC(intact)
}
