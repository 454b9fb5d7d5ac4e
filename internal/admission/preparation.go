package admission

import (
	"cmp"
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
)

const (
	// preparationRateFactor lets a pipeline's window fill while its flow is in use.
	preparationRateFactor = 2
	// rateCheckInterval is how soon a pause follows a new rate, such as the first grant after fallbackRate.
	rateCheckInterval = reportInterval / 10
)

// PreparationPacer spaces the work that precedes a shipping flow, such as reading records. Without
// it, a pipeline would fill its whole window at once. The zero value is ready for one goroutine.
type PreparationPacer struct{ dueAt time.Time }

// PauseAfter adds cost to the prepared work, and waits while that is ahead of preparationRateFactor
// times the rate of the shipping flow of ctx, if any. It does not charge the flow.
func (p *PreparationPacer) PauseAfter(ctx context.Context, cost Cost) error {
	f := getShippingFlow(ctx)
	if f == nil {
		return nil
	}
	rate := f.getRate()
	p.dueAt = cmp.Or(p.dueAt, time.Now()).Add(rate.getDuration(cost / preparationRateFactor))
	for time.Until(p.dueAt) > rateCheckInterval && wait.Sleep(ctx, rateCheckInterval) == nil {
		remainingCost := Cost(float64(rate) * time.Until(p.dueAt).Seconds())
		rate = f.getRate()
		p.dueAt = time.Now().Add(rate.getDuration(remainingCost))
	}
	return wait.Sleep(ctx, time.Until(p.dueAt))
}

func (f *Flow) getRate() Rate {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	rate := Unlimited
	for _, a := range f.accounts {
		rate = min(rate, a.rate)
	}
	return rate
}
