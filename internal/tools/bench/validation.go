package bench

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/tools/history"
)

// Validation is the part of a result that says whether the run counts.
type Validation struct {
	ViolationCount int            `json:"violations"`
	GatesPassed    bool           `json:"gates_passed"`
	Gates          []Gate         `json:"gates"`
	Check          history.Report `json:"check"`
}

// Gate is one condition that a run must meet to count.
type Gate struct {
	Name     string  `json:"name"`
	Value    float64 `json:"value"`
	Limit    float64 `json:"limit"` // The highest value that passes.
	IsPassed bool    `json:"passed"`
}

func (v *Validation) addGate(name string, value, limit float64) {
	v.Gates = append(v.Gates, Gate{Name: name, Value: value, Limit: limit, IsPassed: value <= limit})
	v.GatesPassed = (v.GatesPassed || len(v.Gates) == 1) && value <= limit
}

// GetError returns an error if the checker found a violation. A missed latency gate is a result, not an error.
func (v *Validation) GetError() error {
	if v.Check.FinalKeyCount == 0 {
		return errors.New("no key was checked")
	}
	if err := v.Check.GetError(); err != nil || v.ViolationCount == 0 {
		return err
	}
	return fmt.Errorf("the clusters have %d differences", v.ViolationCount)
}

// checkHistory has the generators read every key on both clusters and check their histories.
func (r *run) checkHistory(ctx context.Context) (Validation, error) {
	r.printProgress("Reading every key on both clusters, and checking every reply against all writes in version order.")
	reports, _, err := runLongStep[history.Report](ctx, r, "Check", None{})
	var validation Validation
	for _, report := range reports {
		validation.Check.Add(report)
	}
	validation.ViolationCount = validation.Check.ViolationCount
	validation.addGate("violations", float64(validation.ViolationCount), 0)
	return validation, err
}
