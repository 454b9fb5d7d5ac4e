package fragments

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/shard/shardrpc"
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
	methodListReservations // Returns the numbers that are reserved and not committed. It needs release.VersionKeyUnits.
)

type tableRequest struct {
	Incarnation  uint32 // Of the shard, as the sender knows it.
	Disk         topology.DiskID
	Fragments    []pack.FragmentID `json:",omitempty"`
	FromNumber   uint64            `json:",omitempty"` // Of methodListPlaced.
	Sizes        map[int]int64     `json:",omitempty"` // Of methodClassify: by index, of the Fragments from before a restore.
	Reservations []uint64          `json:",omitempty"` // Of methodRelease, besides those of Fragments.
}

// placedPage lists fragments that a shard's table places on a disk.
type placedPage struct {
	Fragments  []pack.FragmentID
	NextNumber uint64 // Zero on the last page.
	// UnrecoverableCount counts the Fragments that can be neither moved nor rebuilt.
	UnrecoverableCount int `json:",omitempty"`
	// NodeDisks lists, on the first page, every disk of the same node on which the table places a fragment.
	NodeDisks []topology.DiskID `json:",omitempty"`
}

func (s *Service) registerHandlers() {
	handleTableRead(s, methodListPlaced, s.listPlaced)
	handleTableRead(s, methodListReservations, listReservations)
	s.options.Server.HandleBlocking(methodClassify, s.handleClassify)
	s.handleTableWrite(methodMarkDamaged, makeMarkDamaged)
	s.handleTableWrite(methodRelease, makeRelease)
	transport.HandleJSON(s.options.Transport, methodCheckEvacuated, transport.AccessNodes, s.handleCheckEvacuated)
}

// checkTable returns an error while the pack table of a shard may be older than its fragments.
func (s *Service) checkTable(group *multiraft.Group) error {
	if id := topology.ShardID(group.GetID()); s.getCluster().IsRestoring(id) {
		return fmt.Errorf("shard %d is being restored: %w", id, shardrpc.ErrUnavailable)
	}
	return s.checkIncarnation(group)
}

// checkIncarnation returns an error if a replica outside group may still replace its pack table.
func (s *Service) checkIncarnation(group *multiraft.Group) error {
	cluster, id, status := s.getCluster(), topology.ShardID(group.GetID()), group.GetStatus()
	hasOnlySeed := cluster.IsRestoring(id) && len(status.Voters) == 1
	if hasOnlySeed || status.GetIncarnation() != cluster.Restores[id].Incarnation || !s.options.Host.AreWatermarksChecked() {
		return fmt.Errorf("the replicas of shard %d may be outdated: %w", id, shardrpc.ErrUnavailable)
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
	return input, nil
}

func handleTableRead[Output any](s *Service, method transport.Method, read func(*shard.Shard, tableRequest) (Output, error)) {
	s.options.Server.HandleRead(method, func(request shardrpc.Request) error {
		input, err := s.decodeRequest(request)
		if err := cmp.Or(err, s.checkTable(request.Group)); err != nil {
			return err
		}
		output, err := read(request.Shard, input)
		if err != nil {
			return err
		}
		return replyJSON(request, output)
	})
}

func replyJSON(request shardrpc.Request, output any) error {
	encoded, err := json.Marshal(output)
	if err == nil {
		request.Reply(encoded)
	}
	return err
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
			if fragment.Disk == request.Disk {
				page.Fragments = append(page.Fragments, layout.GetFragmentID(index))
				if view.IsUnrecoverable(layout, index) {
					page.UnrecoverableCount++
				}
			}
		}
	}))
	if err == nil && request.FromNumber == 0 {
		page.NodeDisks, err = table.ListPackDisks()
		page.NodeDisks = slices.DeleteFunc(page.NodeDisks, func(id topology.DiskID) bool { return id.GetNode() != request.Disk.GetNode() })
	}
	return page, err
}

func listReservations(table *shard.Shard, _ tableRequest) ([]uint64, error) {
	held, err := table.ListHeldPacks(math.MaxInt)
	isCommitted := map[uint64]bool{}
	err = errors.Join(err, visitLayouts(table, held, func(layout *pack.Layout) { isCommitted[layout.ID.Number] = true }))
	return slices.DeleteFunc(held, func(number uint64) bool { return isCommitted[number] }), err
}

// scanPlaced visits the pages of the fragments that the table of a shard places on disk, until visit returns false.
func (s *Service) scanPlaced(ctx context.Context, id topology.ShardID, disk topology.DiskID, visit func(placedPage) bool) error {
	for request := (tableRequest{Disk: disk}); ; {
		page, err := callShard[placedPage](ctx, s, id, methodListPlaced, request)
		if err != nil || !visit(page) || page.NextNumber == 0 {
			return err
		}
		request.FromNumber = page.NextNumber
	}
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

func (s *Service) handleTableWrite(method transport.Method, makeCommand func(tableRequest) shard.Command) {
	s.options.Server.Handle(method, func(request shardrpc.Request) {
		input, err := s.decodeRequest(request)
		if err := cmp.Or(err, s.checkTable(request.Group)); err != nil {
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
	command := &shard.ReleasePacks{Numbers: request.Reservations}
	for _, id := range request.Fragments {
		command.Numbers = append(command.Numbers, id.Reservation)
	}
	return command
}
