package scheduler

import (
	"runtime"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

const testOfferCount = 100

func reportSlowdowns(s *Scheduler, slowdowns ...float64) {
	for index, slowdown := range slowdowns {
		s.ObservePrimarySlowdown(topology.NodeID(index+1), slowdown)
	}
}

func TestOffersFollowTheMedianSlowdownOfThePrimary(t *testing.T) {
	const batchCount = 4
	for name, test := range map[string]struct {
		slowdowns        []float64
		reportAge        time.Duration
		class            Class
		batch            OfferBatch
		expectedSlowdown float64
	}{
		"no report":          {class: ClassDrain},
		"no users":           {slowdowns: []float64{0, 0, 0}, class: ClassDrain},
		"expired reports":    {slowdowns: []float64{8, 8, 8}, reportAge: 2 * reportLifetime, class: ClassDrain},
		"delayed users":      {slowdowns: []float64{7, 8, 9}, class: ClassDrain, expectedSlowdown: 8},
		"corrections":        {slowdowns: []float64{8}, class: ClassRepair, expectedSlowdown: 8},
		"one slow receiver":  {slowdowns: []float64{4, maxSlowdown, 4}, class: ClassDrain, expectedSlowdown: 4},
		"twice the leaders":  {slowdowns: []float64{8}, class: ClassDrain, batch: OfferBatch{LeadershipRatio: 2}, expectedSlowdown: 4},
		"steady replication": {slowdowns: []float64{8}, class: ClassIngest},
		"urgent corrections": {slowdowns: []float64{8}, class: ClassUrgent},
		"minimum rate":       {slowdowns: []float64{8}, class: ClassDrain, batch: OfferBatch{MinRate: int(time.Second)}},
	} {
		synctest.Test(t, func(t *testing.T) {
			s := New()
			reportSlowdowns(s, test.slowdowns...)
			time.Sleep(test.reportAge)
			start := time.Now()
			test.batch.OfferCount = testOfferCount
			for range batchCount + 1 {
				require.NoError(t, s.AdmitOffers(WithClass(t.Context(), test.class), test.batch))
			}
			expected := time.Duration(batchCount * testOfferCount * float64(offerCost) * test.expectedSlowdown / maxElasticShare / float64(runtime.GOMAXPROCS(0)))
			if elapsed := time.Since(start); elapsed > expected+SliceDuration/10 || elapsed < expected-2*SliceDuration {
				t.Errorf("%s: %d batches took %v, expected %v", name, batchCount, elapsed, expected)
			}
		})
	}
}

func TestUrgentOffersDelayElasticOnesForABoundedTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, start := New(), time.Now()
		reportSlowdowns(s, maxSlowdown)
		for range 10_000 {
			require.NoError(t, s.AdmitOffers(WithClass(t.Context(), ClassUrgent), OfferBatch{OfferCount: testOfferCount}))
		}
		require.NoError(t, s.AdmitOffers(WithClass(t.Context(), ClassDrain), OfferBatch{OfferCount: testOfferCount}))
		if elapsed := time.Since(start); elapsed < maxElasticPause || elapsed > 3*maxElasticPause {
			t.Errorf("an elastic batch waited for %v behind urgent ones, expected about %v", elapsed, maxElasticPause)
		}
	})
}

func TestMaintenanceOfAStandbyYieldsToThePrimarysUsers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s, sliceCount := New(), runtime.GOMAXPROCS(0)
		runSlices := func() time.Duration {
			start := time.Now()
			for range sliceCount + 1 {
				require.NoError(t, s.RunSlice(WithClass(t.Context(), ClassMaintenance), func() error { time.Sleep(SliceDuration); return nil }))
			}
			return time.Since(start) - time.Duration(sliceCount+1)*SliceDuration
		}
		if waited := runSlices(); waited != 0 {
			t.Errorf("slices waited for %v without a report, expected no wait", waited)
		}
		s.offers.reports[1] = slowdownReport{slowdown: float64(4 * sliceCount), receivedAt: time.Now()}
		if waited, expected := runSlices(), time.Duration(6*sliceCount)*SliceDuration; waited < expected {
			t.Errorf("slices waited for %v with an eighth of a processor, expected at least %v", waited, expected)
		}
	})
}
