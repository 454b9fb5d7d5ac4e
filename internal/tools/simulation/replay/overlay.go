package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
)

var hashEdit = [2]string{"typ.Hasher(", "computeHash(typ, "}

// runtimeEdits holds, by file under GOROOT/src, pairs of an original text and its replacement. On one
// processor, they leave a synctest bubble no source of randomness and no dependence on real time.
var runtimeEdits = map[string][][2]string{
	// math/rand, hash/maphash and the order of maps.
	"runtime/rand.go": {{"globalRand.state.Init(*seed)", "globalRand.state.Init([32]byte{})"}, {"\nfunc rand() uint64 {", `
func rand() uint64 {
	if getg().bubble != nil {
		return bubbleRand()
	}
	return threadRand()
}

var bubbleRandState uint64

//go:nosplit
func bubbleRand() uint64 {
	bubbleRandState += 0x9e3779b97f4a7c15
	high, low := math.Mul64(bubbleRandState, bubbleRandState^0xbf58476d1ce4e5b9)
	return high ^ low
}

//go:nosplit
func threadRand() uint64 {`}},
	// The choice among ready cases, and among timers of one instant.
	"runtime/select.go": {{"cheaprandn(", "randn("}},
	"runtime/time.go":   {{"t.rand = cheaprand()", "t.rand = uint32(bubbleRand())"}},
	"runtime/proc.go": {
		// The order of goroutines varies with the seed, and the runtime's own goroutines do not change it.
		{"if randomizeScheduler && next && randn(2) == 0 {", "if next && (gp.bubble == nil || bubbleRand()&1 == 0) {"},
		{"if pp.schedtick%61 == 0 && ", "if false && "},
		{"n = min(n, sched.runq.size, sched.runq.size/gomaxprocs+1)", "n = 1"},
		// No goroutine is preempted for its running time.
		{"func retake(now int64) uint32 {", "func retake(now int64) uint32 {\nif bubbleRandState != 0 { return 0 }"},
	},
	// The memory scavenger would enter the run queue at a real time.
	"runtime/mgcscavenge.go": {{"func (s *scavengerState) wake() {", "func (s *scavengerState) wake() {\nreturn"}},
	// Addresses differ between runs, so all keys that are addresses share one hash and one table.
	"internal/runtime/maps/map.go":            {hashEdit},
	"internal/runtime/maps/runtime.go":        {hashEdit},
	"internal/runtime/maps/runtime_fast64.go": {hashEdit},
	"internal/runtime/maps/table.go": {hashEdit, {"const maxTableCapacity = 1024", `const maxTableCapacity = 1 << 15

func computeHash(typ *abi.MapType, key unsafe.Pointer, seed uintptr) uintptr {
	if kind := typ.Key.Kind(); kind == abi.Pointer || kind == abi.Chan || kind == abi.Interface {
		return 0
	}
	return typ.Hasher(key, seed)
}`}},
	"internal/sync/mutex.go": {{"starvationThresholdNs = 1e6", "starvationThresholdNs = 1 << 62"}},
}

// writeOverlay writes the edited files to directory, and returns the path of the argument for go build -overlay.
func writeOverlay(goRoot, directory string) (string, error) {
	overlay := struct{ Replace map[string]string }{map[string]string{}}
	if *extraOverlayPath != "" {
		encoded, err := os.ReadFile(*extraOverlayPath)
		if err := cmp.Or(err, json.Unmarshal(encoded, &overlay)); err != nil {
			return "", fmt.Errorf("-overlay: %w", err)
		}
	}
	for name, edits := range runtimeEdits {
		path := filepath.Join(goRoot, "src", name)
		content, err := os.ReadFile(path)
		if err != nil {
			return "", err
		}
		source := string(content)
		for _, edit := range edits {
			if !strings.Contains(source, edit[0]) {
				return "", fmt.Errorf("%s does not contain %q; adapt runtimeEdits to this release of Go", path, edit[0])
			}
			source = strings.ReplaceAll(source, edit[0], edit[1])
		}
		overlay.Replace[path] = filepath.Join(directory, filepath.Base(name))
		if err := os.WriteFile(overlay.Replace[path], []byte(source), 0o600); err != nil {
			return "", err
		}
	}
	encoded, err := json.Marshal(overlay)
	if err != nil {
		return "", err
	}
	path := filepath.Join(directory, "overlay.json")
	return path, os.WriteFile(path, encoded, 0o600)
}
