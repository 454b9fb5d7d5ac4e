package fragments

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
	"github.com/epochstore/epochstore/internal/storage/pack"
	"github.com/epochstore/epochstore/internal/topology"
)

// pageSize is the number of packs that one request or one scheduler slice looks up.
const pageSize = 128

// The methods of a shard's leader take a tableRequest. Reads are linearizable.
const (
	methodListPlaced  transport.Method = 650 + iota // Returns a placedPage.
	methodClassify                                  // Returns a classification.
	methodMarkDamaged                               // Returns nothing.
	// methodCheckEvacuated asks a node whether one of its disks is empty for good.
	methodCheckEvacuated
	// methodRelease ends the reservations of fragments, and returns nothing.
	methodRelease
)

type tableRequest struct {
	Incarnation uint32 // Of the shard, as the sender knows it.
	Disk        topology.DiskID
	Fragments   []pack.FragmentID `json:",omitempty"`
	FromNumber  uint64            `json:",omitempty"` // Of methodListPlaced.
	// OmitsLost makes methodListPlaced skip the fragments that are beyond repair.
	OmitsLost bool `json:",omitempty"`
}

// placedPage lists fragments that a shard's table places on a disk.
type placedPage struct {
	Fragments  []pack.FragmentID
	NextNumber uint64 // Zero on the last page.
}

// classification omits the fragments that are placed on the disk.
type classification struct {
	Orphans []pack.FragmentID // No layout contains them, and none ever can.
	Pending []pack.FragmentID // They may still be committed.
}

func (s *Service) registerHandlers() {
	handleTableRead(s, methodListPlaced, s.listPlaced)
	handleTableRead(s, methodClassify, classifyFragments)
	s.handleTableWrite(methodMarkDamaged, makeMarkDamaged)
	s.handleTableWrite(methodRelease, makeRelease)
	transport.HandleJSON(s.options.Transport, methodCheckEvacuated, transport.AccessNodes, s.handleCheckEvacuated)
}

// checkTable returns an error while the pack table of a shard may be older than its fragments.
func (s *Service) checkTable(group *multiraft.Group) error {
	cluster, id := s.getCluster(), topology.ShardID(group.GetID())
	if cluster.IsRestoring(id) || group.GetStatus().GetIncarnation() != cluster.Restores[id].Incarnation || !s.options.Host.AreWatermarksChecked() {
		return fmt.Errorf("shard %d is being restored, or its disks may be outdated: %w", id, shardrpc.ErrUnavailable)
	}
	return nil
}

func (s *Service) decodeRequest(request shardrpc.Request) (input tableRequest, err error) {
	if err := json.Unmarshal(request.Payload, &input); err != nil {
		return input, err
	}
	if incarnation := s.getCluster().GetShardIncarnation(request.ID); incarnation != input.Incarnation {
		return input, fmt.Errorf("shard %d has incarnation %d, not %d: %w", request.ID, incarnation, input.Incarnation, shardrpc.ErrUnavailable)
	}
	return input, s.checkTable(request.Group)
}

func handleTableRead[Output any](s *Service, method transport.Method, read func(*shard.Shard, tableRequest) (Output, error)) {
	s.options.Server.HandleRead(method, func(request shardrpc.Request) error {
		input, err := s.decodeRequest(request)
		if err != nil {
			return err
		}
		output, err := read(request.Shard, input)
		if err != nil {
			return err
		}
		encoded, err := json.Marshal(output)
		if err == nil {
			request.Reply(encoded)
		}
		return err
	})
}

func callShard[Output any](ctx context.Context, s *Service, id topology.ShardID, method transport.Method, input tableRequest) (output Output, err error) {
	input.Incarnation = s.getCluster().GetShardIncarnation(id)
	encoded, err := json.Marshal(input)
	if err == nil {
		encoded, err = s.options.Router.Call(ctx, shardrpc.Address{Cluster: s.site, Shard: id}, transport.LaneBackground, method, encoded)
	}
	if err == nil && len(encoded) > 0 {
		err = json.Unmarshal(encoded, &output)
	}
	return output, err
}

func (s *Service) listPlaced(table *shard.Shard, request tableRequest) (page placedPage, err error) {
	view := s.options.Packs.GetView()
	numbers, err := table.ListPacksOnDisk(request.Disk, request.FromNumber, pageSize)
	if len(numbers) == pageSize {
		page.NextNumber = numbers[pageSize-1] + 1
	}
	err = errors.Join(err, visitLayouts(table, numbers, func(layout *pack.Layout) {
		for index, fragment := range layout.Fragments {
			if fragment.Disk == request.Disk && (!request.OmitsLost || !view.IsBeyondRepair(layout, index)) {
				page.Fragments = append(page.Fragments, layout.GetFragmentID(index))
			}
		}
	}))
	return page, err
}

// visitLayouts visits the packs among numbers that still exist.
func visitLayouts(table *shard.Shard, numbers []uint64, visit func(*pack.Layout)) error {
	for _, number := range numbers {
		layout, err := table.GetPackLayout(number)
		if err != nil {
			return err
		}
		if layout != nil {
			visit(layout)
		}
	}
	return nil
}

func classifyFragments(table *shard.Shard, request tableRequest) (result classification, err error) {
	for _, id := range request.Fragments {
		layout, err := table.GetPackLayout(id.Pack.Number)
		if err == nil && layout != nil && layout.Contains(request.Disk, id) {
			continue
		}
		isOrphan, err := table.IsOrphan(request.Disk, id)
		switch {
		case err != nil:
			return result, err
		case isOrphan:
			result.Orphans = append(result.Orphans, id)
		default:
			result.Pending = append(result.Pending, id)
		}
	}
	return result, nil
}

func (s *Service) handleTableWrite(method transport.Method, makeCommand func(tableRequest) shard.Command) {
	s.options.Server.Handle(method, func(request shardrpc.Request) {
		input, err := s.decodeRequest(request)
		if err != nil {
			request.ReplyError(err)
			return
		}
		request.Group.Propose(shard.EncodeCommand(makeCommand(input)), func(_ any, err error) {
			if err != nil {
				request.ReplyError(err)
			} else {
				request.Reply()
			}
		})
	})
}

func makeMarkDamaged(request tableRequest) shard.Command {
	return &shard.MarkDamaged{Disk: request.Disk, Fragments: request.Fragments}
}

func makeRelease(request tableRequest) shard.Command {
	command := new(shard.ReleasePacks)
	for _, id := range request.Fragments {
		command.Numbers = append(command.Numbers, id.Reservation)
	}
	return command
}
