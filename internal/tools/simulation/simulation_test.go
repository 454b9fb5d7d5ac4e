package simulation

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"testing"
	"testing/cryptotest"
	"testing/synctest"
	"time"

	"github.com/valyala/fasthttp"

	"github.com/epochstore/epochstore/internal/admission/wait"
)

const faultDuration = 20 * time.Second

var (
	firstSeed = flag.Uint64("first-seed", 1, "the first seed of the seeded tests")
	seedCount = flag.Uint64("seed-count", 6, "the number of seeds of TestSeededFaults; the other seeded tests run a fraction")

	// The command in ./replay passes these.
	listsSeeds      = flag.Bool("list-seeds", false, "print the name of each seeded run instead of running it")
	isDeterministic = flag.Bool("deterministic", false, "seed crypto/rand and collect garbage on virtual time, for one seed of one test")
)

func TestMain(m *testing.M) {
	// The first response header starts a goroutine that never ends, which must
	// not belong to a bubble.
	new(fasthttp.ResponseHeader).Header()
	debug.SetGCPercent(400)
	debug.SetMemoryLimit(int64(2+runtime.GOMAXPROCS(0)) << 30) // Pools keep a stopped node reachable for two collections.
	m.Run()
}

// runSeeds runs scenario for count seeds. A seed fixes the layout, the faults, the requests and the disks' behavior.
// Under the command in ./replay, it also fixes the nodes' random numbers and the order of goroutines.
func runSeeds(t *testing.T, count uint64, scenario func(t *testing.T, shape layout, random *rand.Rand)) {
	if !*isDeterministic {
		t.Parallel()
	}
	for seed := *firstSeed; seed < *firstSeed+count; seed++ {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			switch {
			case *listsSeeds:
				fmt.Println(t.Name())
				return
			case *isDeterministic:
				cryptotest.SetGlobalRandom(t, seed)
				debug.SetGCPercent(-1)
				runtime.GC()
			default:
				t.Parallel()
				// A sync.Pool keeps its node reachable for two collections. At their usual pace, the heap would grow with every seed.
				t.Cleanup(runtime.GC)
			}
			synctest.Test(t, func(t *testing.T) {
				if *isDeterministic {
					go collectGarbageWhenIdle(t.Context())
				}
				random := rand.New(rand.NewPCG(seed, 0))
				shape := drawLayout(random)
				shape.diskSeed, shape.diskCount = seed, int(seed%3)
				scenario(t, shape, random)
			})
		})
	}
}

// collectGarbageWhenIdle collects only while every other goroutine is blocked, because a collection reorders those that can run.
func collectGarbageWhenIdle(ctx context.Context) {
	for wait.Sleep(ctx, 5*time.Second) == nil {
		synctest.Wait()
		runtime.GC()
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
	injectFaults(d, shape, random, faultDuration)
	time.Sleep(2 * time.Second)
	stopRevocations()
	stopPurges()
	stopVersions()
	stopClients()
	report := d.checkHistory(driver)
	report.Add(d.checkLoad(purges, "purge"))
	report.Add(d.checkLoad(versions, "version"))
	if !t.Failed() {
		(&injector{deployment: d, random: random}).requireFullRedundancy()
	}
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
