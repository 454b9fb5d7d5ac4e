package admission

import (
	"context"
	"runtime"
	"time"
)

const (
	// MaxStepPause is the pause without urgency.
	MaxStepPause = 16 * SliceDuration
	// MaxPausedUrgency is the highest urgency at which PauseStep sleeps.
	MaxPausedUrgency = 7
)

// PauseStep separates two steps of work that must keep up with writes, but should run no faster. Each
// unit of urgency halves the pause. It prefers to sleep, which lets the runtime poll the network.
func PauseStep(ctx context.Context, urgency int) {
	if urgency > MaxPausedUrgency || ctx.Err() != nil {
		runtime.Gosched()
	} else {
		time.Sleep(MaxStepPause >> max(urgency, 0))
	}
}
