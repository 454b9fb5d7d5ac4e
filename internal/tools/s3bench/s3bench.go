// Package s3bench times S3 operations on any endpoint with closed-loop clients.
package s3bench

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/tools/latency"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
)

const (
	requestTimeout = 5 * time.Minute
	maxObjectSize  = 5 << 30
	maxConcurrency = 1 << 14
)

// Options configures Run.
type Options struct {
	Endpoints   []string
	Credentials s3client.Credentials
	Operations  []string
	Sizes       []int64
	Concurrency int
	Duration    time.Duration
	IsVersioned bool // The bucket has versioning enabled.
	// MaxByteCount bounds what one operation stores at one size, and the bytes in flight.
	MaxByteCount int64
}

func (o *Options) validate() error {
	for _, name := range o.Operations {
		if !slices.Contains(ListOperations(), name) {
			return fmt.Errorf("operation %q is not one of %v", name, ListOperations())
		}
	}
	for _, size := range o.Sizes {
		if size < workload.MinBodySize || size > maxObjectSize {
			return fmt.Errorf("size is %d, expected %d to %d bytes", size, workload.MinBodySize, int64(maxObjectSize))
		}
	}
	if o.Concurrency < 1 || o.Concurrency > maxConcurrency {
		return fmt.Errorf("concurrency is %d, expected 1 to %d", o.Concurrency, maxConcurrency)
	}
	if len(o.Endpoints) == 0 || o.Duration <= 0 {
		return errors.New("at least one endpoint and a positive duration are required")
	}
	return nil
}

// Result describes one operation at one size. Rates and latencies count successful requests only.
type Result struct {
	Operation          string          `json:"operation"`
	Size               int64           `json:"size"`
	Concurrency        int             `json:"concurrency"`
	RequestsPerSecond  float64         `json:"requests_per_second"`
	MegabytesPerSecond float64         `json:"mb_per_second,omitempty"`
	Latency            latency.Summary `json:"latency"`
	FailedCount        int             `json:"failed_requests"`
	FirstFailure       string          `json:"first_failure,omitempty"`
}

// FormatResults returns results as tab-separated columns.
func FormatResults(results []Result) string {
	var text strings.Builder
	text.WriteString("OPERATION\tSIZE\tCLIENTS\tREQUESTS/S\tMB/S\tP50 MS\tP99 MS\tFAILED\n")
	for _, r := range results {
		fmt.Fprintf(&text, "%s\t%s\t%d\t%.1f\t%.1f\t%.1f\t%.1f\t%d", r.Operation, humanize.IBytes(uint64(r.Size)), r.Concurrency,
			r.RequestsPerSecond, r.MegabytesPerSecond, r.Latency.P50, r.Latency.P99, r.FailedCount)
		if r.FirstFailure != "" {
			fmt.Fprintf(&text, " %q", r.FirstFailure)
		}
		text.WriteString("\n")
	}
	return text.String()
}

// Run times the operations at each size, in a new bucket that it deletes afterwards.
func Run(ctx context.Context, options Options, progress io.Writer) (results []Result, err error) {
	if err := options.validate(); err != nil {
		return nil, err
	}
	bucket := "bench-" + strings.ToLower(rand.Text()[:10])
	clients := make([]*client, options.Concurrency)
	bodies := workload.NewBodyPattern()
	for index := range clients {
		connection, err := s3client.New(options.Endpoints[index%len(options.Endpoints)], s3client.Options{Credentials: options.Credentials, Timeout: requestTimeout})
		if err != nil {
			return nil, err
		}
		defer connection.CloseIdleConnections()
		clients[index] = &client{connection: connection, bucket: bucket, bodies: bodies}
	}
	if err := clients[0].send(&s3client.Request{Method: http.MethodPut}); err != nil {
		return nil, fmt.Errorf("create bucket %s: %w", bucket, err)
	}
	if options.IsVersioned {
		if err := clients[0].enableVersioning(); err != nil {
			return nil, fmt.Errorf("enable versioning of bucket %s: %w", bucket, err)
		}
	}
	// Some stores allocate a bucket's storage at its first write, which should not be timed.
	clients[0].size = workload.MinBodySize
	if err := errors.Join(clients[0].putObject(0), clients[0].deleteObject(0)); err != nil {
		return nil, fmt.Errorf("first write to bucket %s: %w", bucket, err)
	}
	for _, size := range options.Sizes {
		_, _ = fmt.Fprintf(progress, "Timing objects of %s in bucket %s.\n", humanize.IBytes(uint64(size)), bucket)
		maxObjectCount := int(max(1, options.MaxByteCount/size))
		set := objectSet{options: &options, clients: clients[:min(len(clients), maxObjectCount)], size: size, maxObjectCount: maxObjectCount}
		results = append(results, set.timeOperations(ctx)...)
	}
	if options.IsVersioned {
		err = deleteVersions(context.WithoutCancel(ctx), clients)
	}
	if err == nil {
		err = clients[0].send(&s3client.Request{Method: http.MethodDelete})
	}
	if err != nil {
		_, _ = fmt.Fprintf(progress, "Bucket %s remains: %v\n", bucket, err)
	}
	if slices.ContainsFunc(clients, func(c *client) bool { return c.hasReadWrongBody }) {
		return results, errWrongBody
	}
	return results, ctx.Err()
}
