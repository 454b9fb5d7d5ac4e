package feed

import (
	"encoding/json"
	"slices"

	"golang.org/x/sync/errgroup"
)

//msgp:ignore Response

// encodingChunkSize is the number of events that one goroutine encodes, in about 3 ms.
const encodingChunkSize = 1024

// Response is the answer to a request for changes.
type Response struct {
	Cursor string `json:"cursor,omitempty"` // Empty after the inventory of a bucket without a feed.
	// IsTruncated says that further events may exist already.
	IsTruncated bool   `json:"is_truncated"`
	LagCount    uint64 `json:"lag_events"` // In the shards that answered.
	// Events comes last, so that a consumer can request the next page while it decodes them.
	Events []Event `json:"events"`
}

// EncodeJSON returns what json.Marshal does. It encodes the events concurrently,
// because a consumer cannot request the next page before it has the cursor of this one.
func (r *Response) EncodeJSON() ([]byte, error) {
	chunks := slices.Collect(slices.Chunk(r.Events, encodingChunkSize))
	if len(chunks) <= 1 {
		return json.Marshal(r)
	}
	arrays := make([][]byte, len(chunks))
	var encoders errgroup.Group
	for index, chunk := range chunks {
		encoders.Go(func() (err error) {
			arrays[index], err = json.Marshal(chunk)
			return err
		})
	}
	if err := encoders.Wait(); err != nil {
		return nil, err
	}
	empty := *r
	empty.Events = []Event{}
	envelope, err := json.Marshal(empty)
	if err != nil {
		return nil, err
	}
	prefixLength := len(envelope) - len("]}")
	parts := [][]byte{envelope[:prefixLength]}
	for _, array := range arrays {
		parts = append(parts, array[1:len(array)-1], []byte(","))
	}
	parts[len(parts)-1] = envelope[prefixLength:]
	return slices.Concat(parts...), nil
}
