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

	"github.com/epochstore/epochstore/internal/testutil/replay"
)

const faultDuration = 20 * time.Second

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the seeded tests")
	seedCount = flag.Uint64("seed-count", 6, "the number of seeds of TestSeededFaults; the other seeded tests run a third as many")
)

func TestMain(m *testing.M) {
	// The first response header starts a goroutine that never ends, which must
	// not belong to a bubble.
	new(fasthttp.ResponseHeader).Header()
	debug.SetGCPercent(400)
	m.Run()
}

// runSeeds runs scenario for count seeds. A seed fixes the layout, the faults, the requests and the
// disks' behavior. Only package replay also fixes the nodes' own random numbers, and the order in which goroutines run at one instant.
func runSeeds(t *testing.T, count uint64, scenario func(t *testing.T, shape layout, random *rand.Rand)) {
	t.Parallel()
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		name := fmt.Sprint("seed=", seed)
		if replay.SplitSubtest(t.Name() + "/" + name) {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			// A sync.Pool keeps its node reachable for two collections. At their usual pace, the heap would grow with every seed.
			t.Cleanup(runtime.GC)
			synctest.Test(t, func(t *testing.T) {
				random := rand.New(rand.NewPCG(seed, 0))
				shape := drawLayout(random)
				shape.diskSeed, shape.diskCount = seed, int(seed%3)
				scenario(t, shape, random)
			})
		})
	}
}

// runFaults runs clients through overlapping faults and checks their history.
func runFaults(t *testing.T, shape layout, random *rand.Rand) {
	d := startDeployment(t, shape)
	driver := d.newDriver(drawBodySize)
	stopClients := startClients(driver, random)
	purges, stopPurges := d.startPurgeLoad(shape.diskSeed)
	versions, stopVersions := d.startVersionLoad(shape.diskSeed)
	stopRevocations := d.startRevocationLoad(shape.diskSeed)
	checkMirrors := d.startMirrors(shape.diskSeed, "simulation", "purges", "versions")
	injectFaults(d, shape, random, faultDuration)
	time.Sleep(2 * time.Second)
	stopRevocations()
	stopPurges()
	stopVersions()
	stopClients()
	report := d.checkHistory(driver)
	report.Add(d.checkLoad(purges, "purge"))
	report.Add(d.checkLoad(versions, "version"))
	checkMirrors()
	t.Logf("%d operations, %d acknowledged writes, %d of unknown outcome, in %v",
		report.OperationCount, report.AcknowledgedWriteCount, report.UnknownWriteCount, driver.GetHistory().GetTime().Round(time.Second))
}

func TestSeededFaults(t *testing.T) { runSeeds(t, *seedCount, runFaults) }

func TestSeededFaultsOnALongLink(t *testing.T) {
	runSeeds(t, max(1, *seedCount/3), func(t *testing.T, shape layout, random *rand.Rand) {
		shape.linkDelay = drawDuration(random, 50*time.Millisecond, 150*time.Millisecond)
		runFaults(t, shape, random)
	})
}
