// Package latency records durations and summarizes them as percentiles.
package latency

import (
	"fmt"
	"time"

	"github.com/HdrHistogram/hdrhistogram-go"
)

const (
	maxDuration       = time.Hour
	significantDigits = 2
)

// Histogram counts durations with a precision of 1%. The zero Histogram is empty.
// It is not safe for concurrent use.
type Histogram struct {
	microseconds *hdrhistogram.Histogram
}

func (h *Histogram) getCounts() *hdrhistogram.Histogram {
	if h.microseconds == nil {
		h.microseconds = hdrhistogram.New(1, maxDuration.Microseconds(), significantDigits)
	}
	return h.microseconds
}

// Record counts one duration.
func (h *Histogram) Record(duration time.Duration) {
	_ = h.getCounts().RecordValue(min(max(duration, 0), maxDuration).Microseconds()) // It fails only out of range.
}

// Add counts all the durations of other.
func (h *Histogram) Add(other Histogram) { h.getCounts().Merge(other.getCounts()) }

// MarshalBinary implements encoding.BinaryMarshaler.
func (h *Histogram) MarshalBinary() ([]byte, error) {
	return h.getCounts().Encode(hdrhistogram.V2CompressedEncodingCookieBase)
}

// UnmarshalBinary implements encoding.BinaryUnmarshaler.
func (h *Histogram) UnmarshalBinary(data []byte) (err error) {
	h.microseconds, err = hdrhistogram.Decode(data)
	return err
}

// Summary holds percentiles in milliseconds.
type Summary struct {
	Count int64   `json:"count"`
	P50   float64 `json:"p50_ms"`
	P99   float64 `json:"p99_ms"`
	P999  float64 `json:"p999_ms"`
	Max   float64 `json:"max_ms"`
}

// Summarize returns the percentiles of the recorded durations.
func (h *Histogram) Summarize() Summary {
	counts := h.getCounts()
	getPercentile := func(percentile float64) float64 { return float64(counts.ValueAtPercentile(percentile)) / 1e3 }
	return Summary{Count: counts.TotalCount(), P50: getPercentile(50), P99: getPercentile(99), P999: getPercentile(99.9), Max: getPercentile(100)}
}

func (s Summary) String() string {
	return fmt.Sprintf("p50 %.1f, p99 %.1f, p99.9 %.1f, max %.0f ms", s.P50, s.P99, s.P999, s.Max)
}
