package maintenance

import (
	"context"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
)

// readAgeClock returns the time at which every task starts or ends an age that leads to a deletion.
// It returns control.ErrUnavailable while an epoch is undrained: an expiry would then supersede
// unshipped changes, or delete a retained copy that nobody could restore yet.
func (w *worker) readAgeClock(ctx context.Context, configuration *control.Configuration) (controlrpc.MajorityTime, error) {
	if !mayDeleteByAge(configuration) {
		return controlrpc.MajorityTime{}, control.ErrUnavailable
	}
	return w.options.Control.ReadMajorityTime(ctx)
}

func mayDeleteByAge(configuration *control.Configuration) bool {
	return !configuration.HasUndrainedEpoch()
}
