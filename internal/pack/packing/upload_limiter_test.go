package packing

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"
)

// With these, packing takes 100 uploads a second.
const testUploadCost, testPackCost, testPackDuration = 1000, 500_000, 5 * time.Second

// runPacks completes packCount packs while uploads arrive at uploadRate a second, and returns how many of those l refuses.
func runPacks(l *uploadLimiter, packCount, uploadRate int) (refusedCount int) {
	for range packCount {
		for range testPackDuration / time.Second {
			refusedCount += countRefusals(l, uploadRate)
			time.Sleep(time.Second)
		}
		l.observePack(testPackCost)
	}
	return refusedCount
}

func countRefusals(l *uploadLimiter, uploadCount int) (refusedCount int) {
	for range uploadCount {
		if !l.admitUpload(testUploadCost) {
			refusedCount++
		}
	}
	return refusedCount
}

func TestUploadLimiterRefusesNothingWithoutSustainedOverload(t *testing.T) {
	for name, countRefusedUploads := range map[string]func(l *uploadLimiter) int{
		"round that is not overdue": func(l *uploadLimiter) int { return runPacks(l, 5, 10_000) },
		"single stall": func(l *uploadLimiter) int {
			time.Sleep(10 * minOverdueDelay)
			l.observePack(testPackCost)
			return countRefusals(l, 100_000)
		},
		"load below the rate of an overdue round": func(l *uploadLimiter) int { return runPacks(l, 200, 75) },
		"burst during an overdue round":           func(l *uploadLimiter) int { return runPacks(l, 20, 0) + countRefusals(l, 2000) },
	} {
		synctest.Test(t, func(t *testing.T) {
			l := &uploadLimiter{overdueDelay: minOverdueDelay}
			l.beginRound()
			if refusedCount := countRefusedUploads(l); refusedCount > 0 {
				t.Errorf("%s: %d uploads were refused, expected none", name, refusedCount)
			}
		})
	}
}

func TestUploadLimitHoldsUntilARoundFailsOrEndsInTime(t *testing.T) {
	for _, roundError := range []error{nil, errors.New("the pack disks have failed")} {
		synctest.Test(t, func(t *testing.T) {
			l := &uploadLimiter{overdueDelay: minOverdueDelay}
			l.beginRound()
			runPacks(l, 20, 300)
			l.endRound(nil)
			l.beginRound()
			if admittedCount := 30_000 - runPacks(l, 20, 300); admittedCount < 7500 || admittedCount > 8500 {
				t.Errorf("%d uploads were admitted while 10000 were packed, expected about 8000", admittedCount)
			}
			if roundError == nil {
				l.endRound(nil)
				l.beginRound()
			}
			l.endRound(roundError)
			if refusedCount := countRefusals(l, 100_000); refusedCount > 0 {
				t.Errorf("roundError=%v: %d uploads were refused after the round, expected none", roundError, refusedCount)
			}
		})
	}
}
