package packstore

import (
	"context"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/base/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/pack/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	appendTimeout = 2 * time.Second
	// stripeCacheBytes covers the replication lag of a node's uploads.
	stripeCacheBytes = 96 << 20
)

// CreateAppendable creates the empty fragments of the pack id, which the caller has reserved.
func (s *Store) CreateAppendable(ctx context.Context, id pack.ID) (pack.Layout, error) {
	view := s.GetView()
	placed, isComplete := view.placePack(1<<30, nil)
	if !isComplete {
		return pack.Layout{}, view.explainWriteFailure(id, nil)
	}
	view.preferReplicas(placed, new(Replicas), s.options.Transport.GetSelf())
	layout := pack.Layout{ID: id, Revision: id.Number, Encoding: rand.Uint32(), DataCount: uint8(placed.code.dataCount), Fragments: make([]pack.Fragment, placed.code.getFragmentCount())}
	var calls errgroup.Group
	for index := range layout.Fragments {
		target, _ := placed.assignSpare(index)
		layout.Fragments[index].Reservation = id.Number
		request := cellRequest{Fragment: layout.GetFragmentID(index)}
		calls.Go(func() (err error) {
			layout.Fragments[index].Disk, err = s.sendCell(ctx, target.node, &request, nil)
			return err
		})
	}
	return layout, calls.Wait()
}

// ExtendLayout returns layout with one more stripe of at least size bytes.
func ExtendLayout(layout pack.Layout, size int) pack.Layout {
	unit := int(layout.DataCount) * disk.DamageUnit
	cellSize := (size + unit - 1) / unit * disk.DamageUnit
	layout.StripeCellSizes = append(slices.Clip(layout.StripeCellSizes), uint32(cellSize))
	layout.CellSize += int64(cellSize)
	layout.Size = layout.CellSize * int64(layout.DataCount)
	return layout
}

// WriteStripe makes data, which the store keeps, durable on every fragment as the last stripe of layout. Stripes may be written concurrently.
func (s *Store) WriteStripe(ctx context.Context, layout *pack.Layout, data []byte, isLast bool) error {
	c, cellSize := getCode(layout), int(layout.StripeCellSizes[len(layout.StripeCellSizes)-1])
	data = append(data, make([]byte, c.dataCount*cellSize-len(data))...)
	var buffer []byte
	defer func() { cellBuffers.Put(buffer) }()
	cells, err := s.encodePack(ctx, c, data, &buffer)
	if err != nil {
		return err
	}
	s.stripes.addStripe(cachedStripe{layout.ID, layout.Size - int64(len(data)), data})
	var calls errgroup.Group
	for index, fragment := range layout.Fragments {
		request := cellRequest{Disk: fragment.Disk, Fragment: layout.GetFragmentID(index), Offset: layout.CellSize - int64(cellSize), IsLast: isLast}
		calls.Go(func() error {
			_, err := s.sendCell(ctx, fragment.Disk.GetNode(), &request, cells[index])
			return err
		})
	}
	s.counters.stripes.Add(1)
	return calls.Wait()
}

func (s *Store) sendCell(ctx context.Context, node topology.NodeID, request *cellRequest, cell []byte) (topology.DiskID, error) {
	ctx, cancel := context.WithTimeout(ctx, appendTimeout)
	defer cancel()
	reply, err := s.options.Transport.Call(ctx, node, transport.LaneRequest, methodWriteCell, codec.Encode(request), cell)
	var report diskReport
	if err == nil {
		_, err = report.UnmarshalMsg(reply)
	}
	return report.ID, err
}

func (s *Store) handleWriteCell(call *transport.Request) {
	s.serveRequest(call, func() error {
		defer call.ReleasePayload()
		var request cellRequest
		cell, err := request.UnmarshalMsg(call.Payload)
		if err != nil {
			return err
		}
		var d *disk.Disk
		if request.Disk == 0 {
			var release func()
			if d, release, err = s.options.Disks.Allocate(disk.Allocation{Size: 16 << 20}); err == nil {
				defer release()
				err = d.CreateAppendable(request.Fragment)
			}
		} else if d, err = s.findDisk(request.Disk); err == nil {
			err = d.WriteCell(request.Fragment, request.Offset, cell, request.IsLast)
		}
		if err == nil {
			call.Reply(codec.Encode(&diskReport{ID: d.GetID()}))
		}
		return translateDiskError(err)
	})
}

// stripeCache holds the stripes that the node has written last, so that shipping reads no fragment.
type stripeCache struct {
	mutex     sync.Mutex
	stripes   []cachedStripe // Oldest first.
	byteCount int
}

type cachedStripe struct {
	id     pack.ID
	offset int64
	data   []byte
}

func (c *stripeCache) addStripe(stripe cachedStripe) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.stripes, c.byteCount = append(c.stripes, stripe), c.byteCount+cap(stripe.data)
	for c.byteCount > stripeCacheBytes {
		c.byteCount -= cap(c.stripes[0].data)
		c.stripes[0], c.stripes = cachedStripe{}, c.stripes[1:]
	}
}

// findRange returns nil unless one stripe has the whole range.
func (c *stripeCache) findRange(id pack.ID, offset int64, size int) []byte {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, stripe := range slices.Backward(c.stripes) {
		if start := offset - stripe.offset; stripe.id == id && start >= 0 && start+int64(size) <= int64(len(stripe.data)) {
			return stripe.data[start:][:size]
		}
	}
	return nil
}
