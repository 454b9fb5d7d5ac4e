package s3

import (
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// LatencyBounds holds the inclusive upper bounds of OperationStatistics.LatencyCounts.
var LatencyBounds = [...]time.Duration{
	250 * time.Microsecond, 500 * time.Microsecond, time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond,
	5 * time.Millisecond, 7 * time.Millisecond, 10 * time.Millisecond, 15 * time.Millisecond, 25 * time.Millisecond,
	50 * time.Millisecond, 100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2 * time.Second, 5 * time.Second, 7 * time.Second, 10 * time.Second, 15 * time.Second, 20 * time.Second, 30 * time.Second, time.Minute,
}

// Statistics holds the counters of a Server since it started.
type Statistics struct {
	OpenConnections int
	Operations      []OperationStatistics // Those that have been requested.

	DroppedAccessLogLines uint64
}

// OperationStatistics counts the requests of one S3 operation.
type OperationStatistics struct {
	Name    string // Such as "PutObject"; "Unknown" for a request that matches none.
	IsWrite bool

	Successes    uint64 // 2xx and 3xx.
	ClientErrors uint64 // 4xx and 501.
	Refusals     uint64 // 503 and 507.
	ServerErrors uint64 // 500.
	// StaleReads counts the answers that may lack a change of the other cluster, and StaleMisses the 404s among them.
	StaleReads, StaleMisses uint64

	// LatencyCounts is not cumulative, and its last element has no upper bound.
	// Latency ends when the response begins.
	LatencyCounts [len(LatencyBounds) + 1]uint64
	LatencySum    time.Duration
	ReceivedBytes uint64
	SentBytes     uint64
}

type operationCounters struct {
	successes, clientErrors, refusals, serverErrors atomic.Uint64
	staleReads, staleMisses                         atomic.Uint64
	receivedBytes, sentBytes                        atomic.Uint64
	latencyCounts                                   [len(LatencyBounds) + 1]atomic.Uint64
	latencySum                                      atomic.Int64
}

func newOperationCounters() map[*operation]*operationCounters {
	counters := map[*operation]*operationCounters{&unknownOperation: {}, &preflightOperation: {}, &stsOperation: {}}
	for index := range operations {
		counters[&operations[index]] = new(operationCounters)
	}
	return counters
}

func (c *operationCounters) recordRequest(status int, latency time.Duration, receivedBytes int64) {
	switch {
	case status < http.StatusBadRequest:
		c.successes.Add(1)
	case status == http.StatusInternalServerError:
		c.serverErrors.Add(1)
	case status >= http.StatusServiceUnavailable:
		c.refusals.Add(1)
	default:
		c.clientErrors.Add(1)
	}
	index, _ := slices.BinarySearch(LatencyBounds[:], latency)
	c.latencyCounts[index].Add(1)
	c.latencySum.Add(int64(latency))
	c.receivedBytes.Add(uint64(receivedBytes))
}

// recordStaleRead ignores a refusal and a denial, which show no state.
func (c *operationCounters) recordStaleRead(status int) {
	if status == http.StatusNotFound {
		c.staleMisses.Add(1)
	}
	if status < http.StatusBadRequest || status == http.StatusNotFound {
		c.staleReads.Add(1)
	}
}

// GetStatistics returns the current counters.
func (s *Server) GetStatistics() Statistics {
	statistics := Statistics{OpenConnections: s.connections.countConnections()}
	if s.options.AccessLog != nil {
		statistics.DroppedAccessLogLines = s.options.AccessLog.CountDroppedLines()
	}
	for operation, counters := range s.counters {
		entry := OperationStatistics{
			Name:          operation.name,
			IsWrite:       operation.isWrite(),
			Successes:     counters.successes.Load(),
			ClientErrors:  counters.clientErrors.Load(),
			Refusals:      counters.refusals.Load(),
			ServerErrors:  counters.serverErrors.Load(),
			StaleReads:    counters.staleReads.Load(),
			StaleMisses:   counters.staleMisses.Load(),
			LatencySum:    time.Duration(counters.latencySum.Load()),
			ReceivedBytes: counters.receivedBytes.Load(),
			SentBytes:     counters.sentBytes.Load(),
		}
		for index := range entry.LatencyCounts {
			entry.LatencyCounts[index] = counters.latencyCounts[index].Load()
		}
		if entry.Successes+entry.ClientErrors+entry.Refusals+entry.ServerErrors > 0 {
			statistics.Operations = append(statistics.Operations, entry)
		}
	}
	slices.SortFunc(statistics.Operations, func(x, y OperationStatistics) int { return strings.Compare(x.Name, y.Name) })
	return statistics
}
