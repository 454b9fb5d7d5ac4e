package packing

import (
	"context"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/admission/freelist"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
	"github.com/epochstore/epochstore/internal/storage/disk"
	"github.com/epochstore/epochstore/internal/topology"
)

// buildTimeout ends a build that its leader has abandoned.
const buildTimeout = time.Minute

// cellReader produces the bytes of a cell on a follower.
type cellReader struct {
	request *buildRequest // Its bodies are removed as they are consumed.
	// readBody returns the plaintext of body in buffer, or nil if this replica has no intact copy in its log.
	readBody func(body *shard.Relocation, buffer []byte) []byte
	// fetchRange returns a range of the cell from the leader.
	fetchRange func(offset, size int64) ([]byte, error)

	buffers  *cellBuffers
	position int64 // In the cell, of the byte after unread.
	unread   []byte
	crc      uint32 // Of the bytes before position.
}

type cellBuffers struct {
	body  [object.ChunkSize]byte
	piece [disk.PieceSize]byte
}

var cellBufferList freelist.List[cellBuffers]

// readPiece returns the next piece for disk.Disk.Write. It fails before the last one unless the whole cell equals the leader's.
func (r *cellReader) readPiece() ([]byte, error) {
	piece := r.buffers.piece[:0]
	for len(piece) < cap(piece) && (len(r.unread) > 0 || r.position < r.request.Size) {
		if len(r.unread) == 0 {
			var err error
			if r.unread, err = r.readNextRange(); err != nil {
				return nil, err
			}
			r.position, r.crc = r.position+int64(len(r.unread)), object.UpdateCRC(r.crc, r.unread)
			if r.position == r.request.Size && r.crc != r.request.CRC {
				return nil, fmt.Errorf("the cell has CRC %08x, expected %08x", r.crc, r.request.CRC)
			}
		}
		count := min(len(r.unread), cap(piece)-len(piece))
		piece, r.unread = append(piece, r.unread[:count]...), r.unread[count:]
	}
	return piece, nil
}

// readNextRange returns the bytes from position to the end of their body, or a part of the manifest and padding.
func (r *cellReader) readNextRange() ([]byte, error) {
	size := min(r.request.Size-r.position, object.ChunkSize)
	if len(r.request.Bodies) > 0 {
		body := &r.request.Bodies[0]
		r.request.Bodies = r.request.Bodies[1:]
		skipped := r.request.Offset + r.position - int64(body.To.Offset)
		if skipped < 0 || skipped >= int64(body.To.Length) {
			return nil, fmt.Errorf("the body at offset %d does not contain offset %d of its pack", body.To.Offset, r.request.Offset+r.position)
		}
		size = min(size, int64(body.To.Length)-skipped)
		if content := r.readBody(body, r.buffers.body[:]); len(content) == int(body.To.Length) {
			content = content[skipped:][:size]
			body.To.Key.Decrypt(content, skipped) // In counter mode, this also encrypts.
			return content, nil
		}
	}
	content, err := r.fetchRange(r.position, size)
	if err == nil && int64(len(content)) != size {
		err = fmt.Errorf("the leader returned %d bytes of the cell, expected %d", len(content), size)
	}
	return content, err
}

func (s *Service) handleBuildFragment(call *transport.Request) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if err := s.context.Err(); err != nil {
		call.ReplyError(err)
		return
	}
	s.goroutines.Go(func() {
		if diskID, err := s.buildFragment(call); err != nil {
			call.ReplyError(err)
		} else {
			call.Reply(codec.Encode(&buildReply{Disk: uint64(diskID)}))
		}
	})
}

func (s *Service) buildFragment(call *transport.Request) (topology.DiskID, error) {
	var request buildRequest
	if _, err := request.UnmarshalMsg(call.Payload); err != nil {
		return 0, err
	}
	ctx, cancel := context.WithTimeout(admission.WithClass(s.context, min(request.Class, admission.ClassMaintenance)), buildTimeout)
	defer cancel()
	defer context.AfterFunc(call.GetContext(), cancel)()

	reader := cellReader{request: &request, buffers: cellBufferList.GetOrNew()}
	defer cellBufferList.Put(reader.buffers)
	reader.readBody = func(body *shard.Relocation, buffer []byte) (content []byte) {
		if group := s.options.Host.GetGroup(multiraft.GroupID(request.Fragment.Pack.Shard)); group != nil && !group.GetID().IsControl() {
			_ = s.options.Scheduler.RunSlice(ctx, func() (err error) { // After a failure, the leader supplies the body.
				content, err = group.GetStateMachine().(*shard.Shard).ReadRelocatedBody(body, buffer)
				return err
			})
		}
		return content
	}
	reader.fetchRange = func(offset, size int64) ([]byte, error) {
		credit, err := s.options.Scheduler.GetPeer(call.From).Acquire(ctx, size)
		if err != nil {
			return nil, err
		}
		defer credit.Cancel() // A whole body takes longer than the pieces from which the window learns.
		return s.options.Transport.Call(ctx, call.From, transport.LaneBackground, methodReadCell, codec.Encode(&cellRequest{Fragment: request.Fragment, Offset: offset, Size: size}))
	}
	return s.options.Packs.WriteLocalFragment(ctx, request.Fragment, disk.Allocation{Size: uint64(request.Size)}, reader.readPiece)
}
