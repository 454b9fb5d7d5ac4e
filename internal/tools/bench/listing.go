package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/tools/latency"
)

// ListingOptions configures RunListing. Load is the traffic that runs beside the listings.
type ListingOptions struct {
	Load     Load
	Archive  Archive
	Shapes   []string // Of ListingShapes.
	Rates    []int    // Listings per second. Each shape runs at each rate.
	Duration time.Duration
}

func (o *ListingOptions) validate() error {
	err := o.Archive.validate()
	for _, shape := range o.Shapes {
		if !slices.Contains(ListingShapes, ListingShape(shape)) {
			err = errors.Join(err, fmt.Errorf("shape %q is not one of %v", shape, ListingShapes))
		}
	}
	for _, rate := range o.Rates {
		err = errors.Join(err, checkRange("the listing rate", rate, 1, maxListingRate))
	}
	if o.Duration <= 0 || len(o.Shapes) == 0 || len(o.Rates) == 0 {
		err = errors.Join(err, errors.New("a positive duration, a shape and a listing rate are required"))
	}
	return err
}

// ListingResult is the result of RunListing.
type ListingResult struct {
	Deployment Description    `json:"deployment"`
	Archive    Archive        `json:"archive"`
	Phases     []ListingPhase `json:"phases"`
}

// ListingPhase describes one shape at one rate. Latency runs from the scheduled time of each correct listing.
type ListingPhase struct {
	Shape             ListingShape    `json:"shape"`
	OfferedRate       int             `json:"offered_per_second"`
	ListingsPerSecond float64         `json:"listings_per_second"`
	Latency           latency.Summary `json:"latency"`
	FailedCount       int             `json:"failed_listings"`
	WrongCount        int             `json:"wrong_listings"`
	FirstError        string          `json:"first_error,omitempty"`
	BusyCores         float64         `json:"busy_server_cores"`
	// Traffic describes the other requests. Its CPU time includes the listings.
	Traffic Traffic `json:"traffic"`
}

// RunListing uploads an archive, and then lists it in an open loop and checks every page.
func RunListing(ctx context.Context, deployment *Deployment, options ListingOptions, progress io.Writer) (*ListingResult, error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	r, ctx, err := beginRun(ctx, deployment, options.Load, progress)
	if err != nil {
		return nil, err
	}
	defer r.close()
	request := ListingRequest{Primary: r.primary, Archive: options.Archive, Duration: options.Duration}
	r.printProgress("Uploading %s albums of %d objects.", formatCount(options.Archive.AlbumCount), options.Archive.AlbumSize)
	if _, _, err := runLongStep[None](ctx, r, "UploadArchive", request); err != nil {
		return nil, err
	}
	if _, err := r.waitUntilClustersAgree(ctx); err != nil {
		return nil, err
	}
	if err := r.startForeground(ctx, ForegroundRequest{Primary: r.primary}, 0); err != nil {
		return nil, err
	}
	result := &ListingResult{Deployment: deployment.getDescription(), Archive: options.Archive}
	var intervals [][2]time.Time
	for _, shape := range options.Shapes {
		for _, rate := range options.Rates {
			request.Shape, request.Rate = ListingShape(shape), rate
			start := time.Now().Add(warmupDuration)
			phase, err := r.runListingPhase(ctx, request)
			if err != nil {
				return nil, err
			}
			result.Phases, intervals = append(result.Phases, phase), append(intervals, [2]time.Time{start, time.Now()})
		}
	}
	if err := r.generators.runStep(ctx, "StopForeground", None{}); err != nil {
		return nil, err
	}
	for index, interval := range intervals {
		result.Phases[index].BusyCores = r.monitor.countBusyCores(interval[0], interval[1])
		if result.Phases[index].Traffic, err = r.measureTraffic(ctx, interval[0], interval[1]); err != nil {
			return nil, err
		}
	}
	return result, nil
}

func (r *run) runListingPhase(ctx context.Context, request ListingRequest) (ListingPhase, error) {
	r.printProgress("Sending %s listings of shape %s a second.", formatCount(request.Rate), request.Shape)
	replies, err := callGenerators[ListingMeasurement](ctx, r.generators, "RunListings", request)
	phase := ListingPhase{Shape: request.Shape, OfferedRate: request.Rate}
	var latencies latency.Histogram
	duration := request.Duration
	for _, reply := range replies {
		latencies.Add(reply.Latencies)
		duration = max(duration, reply.Duration)
		phase.FailedCount += reply.FailedCount
		phase.WrongCount += reply.WrongCount
		phase.FirstError = cmp.Or(phase.FirstError, reply.FirstError)
	}
	phase.Latency = latencies.Summarize()
	phase.ListingsPerSecond = float64(phase.Latency.Count) / duration.Seconds()
	return phase, err
}

// Format returns the result as tab-separated columns.
func (r *ListingResult) Format() string {
	var text strings.Builder
	fmt.Fprintf(&text, "%v\n%s albums of %d objects\n\n", r.Deployment, formatCount(r.Archive.AlbumCount), r.Archive.AlbumSize)
	text.WriteString("SHAPE\tOFFERED/S\tLISTINGS/S\tP50 MS\tP99 MS\tFAILED\tWRONG\tWRITE P99 MS\tBUSY CORES\n")
	for _, p := range r.Phases {
		fmt.Fprintf(&text, "%s\t%d\t%.0f\t%.1f\t%.1f\t%d\t%d\t%.1f\t%.2f\n", p.Shape, p.OfferedRate, p.ListingsPerSecond,
			p.Latency.P50, p.Latency.P99, p.FailedCount, p.WrongCount, p.Traffic.Writes.P99, p.BusyCores)
	}
	return text.String()
}

// GetError returns an error if a listing was wrong.
func (r *ListingResult) GetError() error {
	for _, phase := range r.Phases {
		if phase.WrongCount > 0 {
			return fmt.Errorf("%d listings of shape %s were wrong; the first error was: %s", phase.WrongCount, phase.Shape, phase.FirstError)
		}
	}
	return nil
}
