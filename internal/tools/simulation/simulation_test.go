package simulation

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"
)

const faultDuration = 20 * time.Second

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of TestSeededFaults")
	seedCount = flag.Uint64("seed-count", 6, "the number of seeds of TestSeededFaults")
)

func TestMain(m *testing.M) {
	// The first response header starts a goroutine that never ends, which must
	// not belong to a bubble.
	new(fasthttp.ResponseHeader).Header()
	debug.SetGCPercent(400)
	m.Run()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// TestSeededFaults runs clients through overlapping faults and checks their
// history. A seed fixes the layout and each track's draws, but not the order in
// which goroutines run at one instant.
func TestSeededFaults(t *testing.T) {
	for seed := *firstSeed; seed < *firstSeed+*seedCount; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			// A sync.Pool keeps its node reachable for two collections. At their usual pace, the heap would grow with every seed.
			t.Cleanup(runtime.GC)
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				shape := drawLayout(random)
				d := startDeployment(t, shape)
				driver := d.newDriver(drawBodySize)
				stopClients := startClients(driver, random)
				injectFaults(d, shape, random, faultDuration)
				time.Sleep(2 * time.Second)
				stopClients()
				report := d.checkHistory(driver)
				t.Logf("%d operations, %d acknowledged writes, %d of unknown outcome, in %v",
					report.OperationCount, report.AcknowledgedWriteCount, report.UnknownWriteCount, driver.GetHistory().GetTime().Round(time.Second))
			})
		})
	}
}
