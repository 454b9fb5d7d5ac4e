package feedrpc

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/feed"
)

// MaxEventCount is the highest Request.MaxCount.
const MaxEventCount = 10000

// ErrInvalidRequest reports a parameter other than the cursor. Wrap it to add the reason.
var ErrInvalidRequest = errors.New("the request for changes is invalid")

// StartMode selects where a consumer without a cursor begins.
type StartMode string

// The values of Request.Start.
const (
	StartOldest    StartMode = "oldest"
	StartNow       StartMode = "now"
	StartInventory StartMode = "inventory"
)

// Request asks for the next events.
type Request struct {
	Cursor    *feed.Cursor // If it is nil, Start and Partition apply.
	Start     StartMode
	Partition feed.Partition
	Prefix    string
	MaxCount  int // Each shard returns at least one event.
}

// ParseRequest returns a request for MaxEventCount events. Each argument may be empty.
func ParseRequest(cursor, start, partition, prefix string) (request Request, err error) {
	request = Request{Start: cmp.Or(StartMode(start), StartOldest), Prefix: prefix, MaxCount: MaxEventCount}
	switch {
	case !utf8.ValidString(prefix):
		err = fmt.Errorf("%w: prefix is not valid UTF-8", ErrInvalidRequest)
	case cursor != "" && start+partition != "":
		err = fmt.Errorf("%w: a cursor cannot be combined with start or partition", ErrInvalidRequest)
	case cursor != "":
		request.Cursor, err = feed.ParseCursor(cursor)
	case !slices.Contains([]StartMode{StartOldest, StartNow, StartInventory}, request.Start):
		err = fmt.Errorf("%w: start is %q, expected %s, %s or %s", ErrInvalidRequest, start, StartOldest, StartNow, StartInventory)
	case partition != "":
		if request.Partition, err = feed.ParsePartition(partition); err != nil {
			err = fmt.Errorf("%w: %w", ErrInvalidRequest, err)
		}
	}
	return request, err
}

// IsInventory reports whether the request continues or starts an inventory.
func (r *Request) IsInventory() bool {
	if r.Cursor == nil {
		return r.Start == StartInventory
	}
	return r.Cursor.Inventory.RemainingCount > 0
}

// IsRefusal reports whether err says that a request is wrong, so that another attempt would fail too.
func IsRefusal(err error) bool {
	return errors.Is(err, ErrInvalidRequest) || errors.Is(err, feed.ErrNoFeed) || errors.Is(err, feed.ErrInvalidCursor) || errors.Is(err, feed.ErrExpiredCursor)
}
