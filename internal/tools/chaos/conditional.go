package chaos

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
)

const conditionalKeyCount = 3

// update is one compare-and-swap: a read, and then a write that is conditional
// on what it returned. A value is the unique number in a body, or zero for an
// absent object.
type update struct {
	key             uint32
	expected, value uint64
	start, end      time.Duration // Of the read and of the write.
	outcome         history.Outcome
	isRejected      bool // The condition failed; outcome is history.Refused.
	version         object.Version
	// readEpoch and writeEpoch are zero unless a drained primary answered.
	readEpoch, writeEpoch object.Epoch
}

// conditionalLoad updates a few keys with If-Match and If-None-Match.
type conditionalLoad struct {
	clock     *history.History
	lastValue atomic.Uint64

	mutex   sync.Mutex
	updates []update
}

// updateKey performs and records one update, and reports whether a drained primary decided it.
func (c *conditionalLoad) updateKey(client *s3client.Client, random *rand.Rand) bool {
	current := update{key: random.Uint32N(conditionalKeyCount), start: c.clock.GetTime()}
	request := s3client.Request{Method: http.MethodGet, Bucket: bucketName, Key: fmt.Sprint("conditional/", current.key)}
	var response s3client.Response
	if client.Do(&request, &response) != nil {
		return false
	}
	switch response.Header.StatusCode() {
	case http.StatusOK:
		current.expected, _ = strconv.ParseUint(string(response.Body), 10, 64) // A malformed body gives a value that the check rejects.
		request.Headers = []s3client.Header{{Name: "if-match", Value: string(response.Header.Peek("ETag"))}}
	case http.StatusNotFound:
		request.Headers = []s3client.Header{{Name: "if-none-match", Value: "*"}}
	default:
		return false
	}
	current.readEpoch = getDrainedEpoch(&response)

	if request.Method = http.MethodDelete; current.expected == 0 || random.IntN(8) != 0 {
		current.value = c.lastValue.Add(1)
		request.Method, request.Body = http.MethodPut, strconv.AppendUint(nil, current.value, 10)
	}
	err := client.Do(&request, &response)
	current.end = c.clock.GetTime()
	current.decodeReply(&response, err)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.updates = append(c.updates, current)
	return current.writeEpoch != 0
}

func (u *update) decodeReply(response *s3client.Response, err error) {
	switch status := response.Header.StatusCode(); {
	case errors.Is(err, s3client.ErrNotSent), err == nil && (status == http.StatusServiceUnavailable || status == http.StatusInsufficientStorage):
		u.outcome = history.Refused
	case err != nil, status == http.StatusInternalServerError:
		u.outcome = history.Unknown
	case status == http.StatusPreconditionFailed, status == http.StatusNotFound:
		u.outcome, u.isRejected, u.writeEpoch = history.Refused, true, getDrainedEpoch(response)
	default:
		u.writeEpoch = getDrainedEpoch(response)
		if u.version, err = object.ParseVersion(string(response.Header.Peek("X-Epochstore-Version"))); err != nil {
			u.outcome = history.Unexpected
		}
	}
}

func getDrainedEpoch(response *s3client.Response) object.Epoch {
	header := &response.Header
	if string(header.Peek("X-Epochstore-Role")) != "primary" || string(header.Peek("X-Epochstore-Undrained")) != "false" {
		return 0
	}
	epoch, _ := strconv.ParseUint(string(header.Peek("X-Epochstore-Epoch")), 10, 32)
	return object.Epoch(epoch)
}

func (u *update) String() string {
	return fmt.Sprintf("%v..%v conditional/%d: %d -> %d: %v, rejected %t, version %v, drained epochs %d and %d",
		u.start, u.end, u.key, u.expected, u.value, u.outcome, u.isRejected, u.version, u.readEpoch, u.writeEpoch)
}

func (c *conditionalLoad) writeText(output io.Writer) error {
	for index := range c.updates {
		if _, err := fmt.Fprintln(output, &c.updates[index]); err != nil {
			return err
		}
	}
	return nil
}
