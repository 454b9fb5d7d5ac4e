package replay

// edit replaces every occurrence of original in a file of the standard library.
type edit struct{ original, replacement string }

// runtimeSupport is appended to runtime/synctest.go. Only one bubble runs at a time, because testing.T.Parallel does nothing.
const runtimeSupport = `
// collectionIntervalBytes is how much a bubble allocates between two collections.
const collectionIntervalBytes = 320 << 20

// getCountedBytes returns how far an allocation of size bytes advances the next collection. A collection empties every sync.Pool, so it
// must not move between runs. The number of small objects does vary, such as that of the nodes of a sync.Map whose keys are addresses.
func getCountedBytes(size uintptr) uint64 {
	if getg().bubble == nil || size < 256 {
		return 0
	}
	return uint64(size)
}

var (
	isBubbleRunning      bool
	bubbleRandomState    uint64
	bubbleAllocatedBytes uint64
	outerRandomState     atomic.Uint64
)

const randomIncrement = 0x9e3779b97f4a7c15

//go:nosplit
func mixRandomState(state uint64) uint64 {
	state = (state ^ state>>30) * 0xbf58476d1ce4e5b9
	state = (state ^ state>>27) * 0x94d049bb133111eb
	return state ^ state>>31
}

//go:nosplit
func drawBubbleRandom() uint64 {
	bubbleRandomState += randomIncrement
	return mixRandomState(bubbleRandomState)
}

// startReplay returns the arguments of endReplay.
func startReplay() (processorCount int, gcPercent int32) {
	if isBubbleRunning {
		throw("package replay cannot run two synctest bubbles at a time")
	}
	processorCount, gcPercent = GOMAXPROCS(1), setGCPercent(-1)
	GC()
	GC() // A sync.Pool keeps its values for two collections.
	Gosched()
	schedule := uint64(0)
	for _, digit := range gogetenv("` + scheduleVariable + `") {
		schedule = 10*schedule + uint64(digit-'0')
	}
	isBubbleRunning, bubbleRandomState, bubbleAllocatedBytes = true, mixRandomState(schedule), 0
	return processorCount, gcPercent
}

func endReplay(processorCount int, gcPercent int32) {
	print("` + scheduleDigestPrefix + `", hex(bubbleRandomState), "\n")
	isBubbleRunning = false
	setGCPercent(gcPercent)
	GOMAXPROCS(processorCount)
}

// collectIfDue runs while every goroutine of the bubble is blocked, because a collection reorders those that can run.
func collectIfDue() {
	if bubbleAllocatedBytes >= collectionIntervalBytes {
		GC()
		Gosched()
		bubbleAllocatedBytes = 0
	}
}
`

var hashEdit = edit{"typ.Hasher(", "computeHash(typ, "}

// runtimeEdits holds the edits of each file under GOROOT/src. They leave a synctest
// bubble one processor, one seeded source of randomness and no dependence on real time.
var runtimeEdits = map[string][]edit{
	"runtime/synctest.go": {
		{"\tbubble := &synctestBubble{", "\tdefer endReplay(startReplay())\n\tbubble := &synctestBubble{"},
		{"\tfor {\n\t\tunlock(&bubble.mu)\n", "\tfor {\n\t\tunlock(&bubble.mu)\n\t\tcollectIfDue()\n"},
		{"\nvar bubbleGen ", runtimeSupport + "\nvar bubbleGen "},
	},
	"runtime/malloc.go": {{
		"func mallocgc(size uintptr, typ *_type, needzero bool) unsafe.Pointer {",
		"func mallocgc(size uintptr, typ *_type, needzero bool) unsafe.Pointer {\nif counted := getCountedBytes(size); counted > 0 { bubbleAllocatedBytes += counted }",
	}},
	// The caches of type assertions and type switches grow at random times, which must not move a collection.
	"runtime/iface.go": {{"\tnewC := (*abi.", "\tbubbleAllocatedBytes -= getCountedBytes(newSize)\n\tnewC := (*abi."}},
	// Nodes size their worker pools and credits by the processor count.
	"runtime/debug.go": {{"func GOMAXPROCS(n int) int {", "func GOMAXPROCS(n int) int {\nif n <= 0 && getg().bubble != nil { return 8 }"}},
	// math/rand, hash/maphash and the order of maps.
	"runtime/rand.go": {
		{"globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"},
		{"\nfunc rand() uint64 {", `
func rand() uint64 {
	if getg().bubble != nil {
		return drawBubbleRandom()
	}
	if getg() != getg().m.g0 {
		return mixRandomState(outerRandomState.Add(randomIncrement - 1<<64))
	}
	return drawThreadRandom()
}

//go:nosplit
func drawThreadRandom() uint64 {`},
	},
	"crypto/internal/sysrand/rand.go": {
		{"func Read(b []byte) {", `//go:linkname drawRandom runtime.rand
func drawRandom() uint64

func Read(b []byte) {
	for index := range b {
		b[index] = byte(drawRandom())
	}
}

func readFromSystem(b []byte) {`},
	},
	// The choice among ready cases, and among timers of one instant.
	"runtime/select.go": {{"cheaprandn(", "randn("}},
	"runtime/time.go":   {{"t.rand = cheaprand()", "t.rand = uint32(drawBubbleRandom())"}},
	"runtime/proc.go": {
		// The order of goroutines varies with the schedule, and the runtime's own goroutines do not change it.
		{"if randomizeScheduler && next && randn(2) == 0 {", "if isBubbleRunning && next && (gp.bubble == nil || drawBubbleRandom()&1 == 0) {"},
		{"if pp.schedtick%61 == 0 && ", "if !isBubbleRunning && pp.schedtick%61 == 0 && "},
		{"n = min(n, sched.runq.size, sched.runq.size/gomaxprocs+1)", "n = 1"},
		// No goroutine is preempted for its running time, or loses its processor during a system call.
		{"func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif isBubbleRunning { return 0 }"},
	},
	// The memory scavenger would enter the run queue at a real time.
	"runtime/mgcscavenge.go": {{"func (s *scavengerState) wake() {", "func (s *scavengerState) wake() {\nreturn"}},
	// Each test starts with an empty heap, and page faults would take a sixth of its time.
	"runtime/mem_linux.go": {{"\tif debug.disablethp != 0 {\n\t\tsysNoHugePageOS(v, n)\n\t}\n}\n\nfunc needZero", "\tsysHugePageOS(v, n)\n}\n\nfunc needZero"}},
	// Addresses differ between runs, so all keys that are addresses share one hash and one table. Such a map holds at most 7,168 of them.
	"internal/runtime/maps/map.go":            {hashEdit},
	"internal/runtime/maps/runtime.go":        {hashEdit},
	"internal/runtime/maps/runtime_fast64.go": {hashEdit},
	"internal/runtime/maps/table.go": {hashEdit, {"const maxTableCapacity = 1024", `const maxTableCapacity = 1 << 13

func computeHash(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if kind := typ.Key.Kind(); kind == abi.Pointer || kind == abi.Chan || kind == abi.Interface {
		return 0
	}
	return typ.Hasher(key, seed)
}`}},
	"internal/sync/mutex.go": {{"starvationThresholdNs = 1e6", "starvationThresholdNs = 1 << 62"}},
	"testing/testing.go":     {{"func (t *T) Parallel() {", "func (t *T) Parallel() {\nreturn"}},
}
