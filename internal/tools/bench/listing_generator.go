package bench

import (
	"cmp"
	"context"
	"errors"
	"math/rand/v2"
	"net/http"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/latency"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

// ListingRequest is the argument of UploadArchive and RunListings.
type ListingRequest struct {
	Primary  topology.Site
	Archive  Archive
	Shape    ListingShape
	Rate     int // Over all generators.
	Duration time.Duration
}

// ListingMeasurement is the reply of RunListings.
type ListingMeasurement struct {
	Duration                time.Duration // Exceeds the request's if the listings fell behind their schedule.
	Latencies               latency.Histogram
	FailedCount, WrongCount int
	FirstError              string
}

func (m *ListingMeasurement) recordError(err error) {
	if m.FirstError = cmp.Or(m.FirstError, err.Error()); errors.Is(err, errWrongListing) {
		m.WrongCount++
	} else {
		m.FailedCount++
	}
}

// UploadArchive uploads this generator's share of the archive.
func (g *Generator) UploadArchive(request ListingRequest, _ *None) error {
	partition := g.assignment.Partition
	driver, err := workload.NewDriver(workload.Options{
		Endpoints:   g.target.Endpoints,
		Client:      g.target.Client,
		Bucket:      g.assignment.Bucket,
		GetKeyName:  func(key uint32) string { return request.Archive.formatKey(int(partition.GetGlobalKey(key))) },
		GetBodySize: func(history.Value) int { return coldBodySize },
	})
	if err != nil {
		return err
	}
	defer driver.CloseIdleConnections()
	return g.runClosedLoop(workload.EnumerateKeys(0, partition.GetShare(request.Archive.countObjects())), func(upload workload.Request) error {
		upload.Cluster = request.Primary
		_, err := driver.ExecuteUntilAnswered(g.ctx, upload)
		g.archivedCount.Add(1)
		return err
	})
}

// RunListings lists random albums for warmupDuration, whose latencies it leaves out, and then for the request's duration.
func (g *Generator) RunListings(request ListingRequest, measurement *ListingMeasurement) error {
	var clients []*s3client.Client
	for _, endpoint := range g.target.Endpoints[request.Primary] {
		client, err := s3client.New(endpoint, g.target.Client)
		if err != nil {
			return err
		}
		defer client.CloseIdleConnections()
		clients = append(clients, client)
	}
	ctx, cancel := context.WithTimeout(g.ctx, warmupDuration+request.Duration)
	defer cancel()
	clock := g.driver.GetHistory()
	start := clock.GetTime() + warmupDuration
	draw := func() (workload.Request, bool) {
		return workload.Request{Key: uint32(rand.IntN(request.Archive.AlbumCount)), Node: rand.IntN(len(clients))}, true
	}
	var mutex sync.Mutex
	responses := sync.Pool{New: func() any { return new(s3client.Response) }}
	g.driver.RunOpenLoop(ctx, float64(request.Rate)/float64(g.assignment.Partition.Count), draw, func(drawn workload.Request) {
		planned, response := request.Archive.planListing(request.Shape, int(drawn.Key)), responses.Get().(*s3client.Response)
		defer responses.Put(response)
		err := clients[drawn.Node].Do(&s3client.Request{Method: http.MethodGet, Bucket: g.assignment.Bucket, Query: planned.query}, response)
		elapsed := clock.GetTime() - drawn.ScheduledTime
		if err == nil {
			err = cmp.Or(response.CheckStatus(), planned.checkResponse(response.Body))
		}
		mutex.Lock()
		defer mutex.Unlock()
		if err != nil {
			measurement.recordError(err)
		} else if drawn.ScheduledTime >= start {
			measurement.Latencies.Record(elapsed)
		}
	})
	measurement.Duration = clock.GetTime() - start
	return g.ctx.Err()
}
