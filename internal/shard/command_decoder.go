package shard

import (
	"fmt"

	"github.com/epochstore/epochstore/internal/object"
)

// DecodeCommand returns the command in data and the bodies that follow it,
// which alias data.
func DecodeCommand(data []byte) (command Command, bodies []byte, err error) {
	return new(commandDecoder).decode(data)
}

// commandDecoder reuses the memory of the previous Write or Merge, which is then no longer valid.
type commandDecoder struct {
	write  Write
	record object.Record // Of write.
	merge  Merge
}

// getTarget returns the command to decode into. The trailing fields that an older format lacks keep
// the values that are set here. IsLegacy thus marks a command of the first storage format, which must
// have the effect that it had on the replicas that applied it before the upgrade.
func (d *commandDecoder) getTarget(kind commandKind) Command {
	switch kind { //nolint:exhaustive // The other kinds are rare, and start from zero.
	case kindWrite:
		resetRecord(&d.record)
		d.write = Write{Record: &d.record, IsLegacy: true}
		return &d.write
	case kindMerge:
		for index := range d.merge.Offers {
			offer := &d.merge.Offers[index]
			resetRecord(&offer.Record)
			*offer = Offer{Record: offer.Record}
		}
		d.merge = Merge{Offers: d.merge.Offers[:0], Hints: d.merge.Hints[:0], IsLegacy: true}
		return &d.merge
	case kindSettleDeferred:
		return &SettleDeferred{IsLegacy: true}
	}
	return commandConstructors[kind]()
}

// resetRecord zeroes record but keeps the capacity of its metadata slices.
func resetRecord(record *object.Record) {
	headers, tags, grants := record.Headers.Values, record.Tags.Values, record.ACL.Grants
	clear(headers)
	clear(tags)
	clear(grants)
	*record = object.Record{}
	record.Headers.Values, record.Tags.Values, record.ACL.Grants = headers[:0], tags[:0], grants[:0]
}

func (d *commandDecoder) decode(data []byte) (command Command, bodies []byte, err error) {
	leaderClock, data := cutClockPrefix(data)
	if len(data) == 0 || int(data[0]) >= len(commandConstructors) || commandConstructors[data[0]] == nil {
		return nil, nil, fmt.Errorf("command of %d bytes has an unknown kind", len(data))
	}
	command = d.getTarget(commandKind(data[0]))
	if bodies, err = command.UnmarshalMsg(data[1:]); err != nil {
		return nil, nil, fmt.Errorf("decode command of kind %d: %w", data[0], err)
	}
	d.write.leaderClock = leaderClock
	return command, bodies, nil
}
