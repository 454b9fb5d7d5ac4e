package control

import (
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

const (
	// recentRequestCount exceeds the submissions that the group can apply in
	// callTimeout, after which a submitter stops its repetitions.
	recentRequestCount = 1 << 16

	requestKeyPrefix = "request/"
	// formatOneRequestsKey holds the outcomes of format 1, whose log may still repeat them.
	formatOneRequestsKey = "requests"
)

// RequestOutcome is the remembered result of a submission.
type RequestOutcome struct {
	Sequence  uint64           `json:"sequence"`
	RequestID string           `json:"request_id"`
	Refusal   *transport.Error `json:"refusal,omitempty"`
}

func newRequestOutcome(requestID string, err error) RequestOutcome {
	outcome := RequestOutcome{RequestID: requestID}
	if err != nil {
		outcome.Refusal = &transport.Error{Message: err.Error()}
		if cause, found := errors.AsType[*transport.Error](err); found {
			outcome.Refusal.Code = cause.Code
		}
	}
	return outcome
}

// requestLog holds the latest recentRequestCount outcomes, one in each row.
type requestLog struct {
	outcomes     map[string]RequestOutcome // By RequestID.
	requestIDs   []string                  // Oldest first.
	nextSequence uint64
}

func makeRequestKey(sequence uint64) string {
	return fmt.Sprintf("%s%016x", requestKeyPrefix, sequence)
}

func loadRequestLog(table *rowstore.Table) (*requestLog, error) {
	l := &requestLog{outcomes: map[string]RequestOutcome{}}
	return l, errors.Join(
		scanRows(table, formatOneRequestsKey, func(outcomes *[]RequestOutcome) error {
			for _, outcome := range *outcomes {
				l.outcomes[outcome.RequestID] = outcome
			}
			return nil
		}),
		scanRows(table, requestKeyPrefix, func(outcome *RequestOutcome) error {
			l.cacheOutcome(*outcome)
			return nil
		}),
	)
}

func (l *requestLog) cacheOutcome(outcome RequestOutcome) {
	l.outcomes[outcome.RequestID] = outcome
	l.requestIDs, l.nextSequence = append(l.requestIDs, outcome.RequestID), outcome.Sequence+1
}

// addOutcome stores outcome and evicts the oldest one beyond recentRequestCount.
func (l *requestLog) addOutcome(batch *rowstore.Batch, outcome RequestOutcome) error {
	outcome.Sequence = l.nextSequence
	if l.cacheOutcome(outcome); len(l.requestIDs) > recentRequestCount {
		oldest := l.outcomes[l.requestIDs[0]]
		batch.Delete([]byte(makeRequestKey(oldest.Sequence)))
		delete(l.outcomes, oldest.RequestID)
		l.requestIDs = l.requestIDs[1:]
	}
	return setRow(batch, makeRequestKey(outcome.Sequence), outcome)
}
