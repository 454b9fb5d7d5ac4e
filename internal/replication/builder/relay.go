package builder

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/admission"
	"github.com/epochstore/epochstore/internal/codec"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/pack"
	"github.com/epochstore/epochstore/internal/replication/peer"
	"github.com/epochstore/epochstore/internal/shard"
)

const (
	jobLengthSize = 4
	// sectionSize is the amount of a relayed pack that is read at a time, just before the link takes it.
	sectionSize = 256 << 10
)

// relayBodies sends the bodies to the relay of the job's reservation, and returns once it has written their pack.
func (s *Service) relayBodies(ctx context.Context, job *Job) (Result, error) {
	s.Counters.RelayedPacks.Add(1)
	linkContext := ctx
	if job.Priority == shard.PriorityUrgent {
		linkContext = admission.WithClass(ctx, admission.ClassUrgent)
	}
	linkContext = s.Options.Scheduler.WithSteadyFlow(linkContext)
	transfer, err := s.link.BeginTransfer(linkContext, int64(max(sectionSize, job.Sizes[0])))
	if err != nil {
		return Result{}, err
	}
	defer transfer.Close()
	var reply []byte
	done := make(chan error, 1)
	s.Options.Transport.CallStreamed(linkContext, job.Reservation.Targets.Relay, transport.LaneBackground, peer.MethodRelayPack, time.Now().Add(jobTimeout), transfer, func(payload []byte, err error) {
		reply = payload
		done <- err
	}, func(send func(...[]byte) error) error {
		return encodeRelay(*job, send, func(references []shard.BodyReference) ([][]byte, error) {
			bodies, err := s.readBodies(ctx, job.Shard, references)
			if err == nil && job.Priority == shard.PriorityUrgent { // The class of linkContext has no flow.
				err = admission.AdmitBatch(ctx, 0, countBytes(bodies))
			}
			return bodies, err
		})
	})
	select {
	case err = <-done:
	case <-ctx.Done():
		err = ctx.Err()
	}
	if err != nil {
		return Result{}, fmt.Errorf("relay a pack to node %s: %w", job.Reservation.Targets.Relay, err)
	}
	return decodeResult(job, reply)
}

// encodeRelay passes the payload of peer.MethodRelayPack to send, in sections. Each waits
// for its turn on the link, so a short remainder and the job join the last one.
func encodeRelay(job Job, send func(...[]byte) error, read func([]shard.BodyReference) ([][]byte, error)) error {
	var sending errgroup.Group
	sizes, remainingBytes := job.Sizes, job.countBytes()
	job.Sizes = make([]uint32, 0, len(sizes))
	for start, end := 0, 0; start < len(sizes); start = end {
		for byteCount := 0; end < len(sizes) && (byteCount < sectionSize || remainingBytes < sectionSize/4); end++ {
			byteCount, remainingBytes = byteCount+int(sizes[end]), remainingBytes-int(sizes[end])
		}
		section, err := read(job.Bodies[start:end])
		if err = cmp.Or(sending.Wait(), err); err != nil {
			return err
		}
		for _, body := range section {
			job.Sizes = append(job.Sizes, uint32(len(body)))
		}
		if end == len(sizes) {
			encoded := codec.Encode(&job)
			section = append(section, binary.BigEndian.AppendUint32(encoded, uint32(len(encoded))))
		}
		// Whole chunks come from other nodes' disks, so the next is read meanwhile. A smaller body is more likely to be superseded.
		if sizes[end-1] == object.ChunkSize {
			sending.Go(func() error { return send(section...) })
		} else if err := send(section...); err != nil {
			return err
		}
	}
	return sending.Wait()
}

// decodeRelay returns verified bodies, which lie in order at the start of payload.
func decodeRelay(payload []byte) (*Job, [][]byte, error) {
	end := len(payload) - jobLengthSize
	if end < 0 || int64(binary.BigEndian.Uint32(payload[end:])) > int64(end) {
		return nil, nil, fmt.Errorf("a relayed pack of %d bytes does not end with a job", len(payload))
	}
	start := end - int(binary.BigEndian.Uint32(payload[end:]))
	job, err := decodeJob(payload[start:end])
	if err != nil {
		return nil, nil, err
	}
	bodies, data := make([][]byte, len(job.Sizes)), payload[:start]
	for index, size := range job.Sizes {
		if int64(size) > int64(len(data)) || size > 0 && object.ComputeCRC(data[:size]) != job.Bodies[index].CRC {
			return nil, nil, fmt.Errorf("relayed body %d (%d bytes) does not match its checksum", index, size)
		}
		bodies[index], data = data[:size], data[size:]
	}
	return job, bodies, nil
}

// serveRelay encrypts the bodies in place, so payload becomes the pack.
func (s *Service) serveRelay(ctx context.Context, payload []byte) (Result, error) {
	job, bodies, err := decodeRelay(payload)
	if err != nil {
		return Result{}, err
	}
	result, err := writePack(job, bodies, payload, func(id pack.ID, data []byte) (pack.Layout, error) {
		return s.Options.Packs.Write(admission.WithClass(ctx, job.Class), id, data, pack.QuorumRedundancy)
	})
	result.IsRelayed = true
	return result, err
}

func countBytes(bodies [][]byte) (byteCount int64) {
	for _, body := range bodies {
		byteCount += int64(len(body))
	}
	return byteCount
}
