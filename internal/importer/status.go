package importer

import (
	"time"

	"github.com/epochstore/epochstore/internal/control"
)

// Phase is the step at which an open import is.
type Phase string

// The phases, in order.
const (
	PhaseCopying   Phase = "copying"
	PhaseComparing Phase = "comparing"
	PhaseComplete  Phase = "complete"
)

// Status is the progress of an open import. It holds no secret.
type Status struct {
	Bucket string `json:"bucket"`
	Source string `json:"source"`
	Phase  Phase  `json:"phase"`
	// ImportCounts covers the keys that the current phase has processed, or else the whole comparison.
	control.ImportCounts
	// TotalKeyCount and TotalByteCount are lower bounds until IsCounted is set.
	TotalKeyCount  int64   `json:"total_key_count"`
	TotalByteCount int64   `json:"total_byte_count"`
	IsCounted      bool    `json:"is_counted"`
	KeysPerSecond  float64 `json:"keys_per_second"`
	// SecondsLeft is that of the current phase. It is nil while it is unknown.
	SecondsLeft *float64 `json:"seconds_left,omitempty"`
	LastError   string   `json:"last_error,omitempty"`
	// AdvancedAt is as in control.Import.
	AdvancedAt time.Time `json:"advanced_at"`
}

// ListStatuses describes the open imports of configuration.
func ListStatuses(configuration *control.Configuration) (statuses []Status) {
	for _, id := range configuration.ListImportingBuckets() {
		statuses = append(statuses, describeImport(configuration.Imports[id]))
	}
	return statuses
}

func describeImport(open *control.Import) Status {
	phase, pass, total := PhaseCopying, &open.Passes[control.ImportCopy], &open.Passes[control.ImportCount]
	if pass.IsComplete {
		phase, pass, total = PhaseComparing, &open.Passes[control.ImportComparison], pass
	}
	if pass.IsComplete {
		phase, total = PhaseComplete, pass
	}
	status := Status{
		Bucket: open.Bucket.Name, Source: open.Source.Endpoint + "/" + open.Source.Bucket, Phase: phase, ImportCounts: pass.ImportCounts,
		TotalKeyCount: max(total.KeyCount, pass.KeyCount), TotalByteCount: max(total.ByteCount, pass.ByteCount), IsCounted: total.IsComplete, LastError: pass.LastError,
		AdvancedAt: open.AdvancedAt,
	}
	if pass.KeyCount == 0 || pass.Elapsed <= 0 {
		return status
	}
	status.KeysPerSecond = float64(pass.KeyCount) / pass.Elapsed.Seconds()
	if status.IsCounted {
		fraction := float64(pass.KeyCount) / float64(status.TotalKeyCount)
		if phase == PhaseCopying && status.TotalByteCount > 0 { // Either the requests or the bytes may limit the copy.
			fraction = (fraction + float64(pass.ByteCount)/float64(status.TotalByteCount)) / 2
		}
		status.SecondsLeft = new(pass.Elapsed.Seconds() * (1 - fraction) / fraction)
	}
	return status
}
