package main

import (
	"os"
	"runtime"
	"strconv"
	"testing"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

func makeCoreSet(first, end, step int) (cores unix.CPUSet) {
	for core := first; core < end; core += step {
		cores.Set(core)
	}
	return cores
}

func TestConfinedCoresAreTheLastThirdAndAtLeastEight(t *testing.T) {
	for name, test := range map[string]struct{ allowed, expected unix.CPUSet }{
		"2 cores":          {makeCoreSet(0, 2, 1), makeCoreSet(0, 2, 1)},
		"8 cores":          {makeCoreSet(0, 8, 1), makeCoreSet(0, 8, 1)},
		"16 cores":         {makeCoreSet(0, 16, 1), makeCoreSet(8, 16, 1)},
		"32 cores":         {makeCoreSet(0, 32, 1), makeCoreSet(21, 32, 1)},
		"every other core": {makeCoreSet(0, 96, 2), makeCoreSet(64, 96, 2)},
	} {
		if cores := selectConfinedCores(test.allowed); cores != test.expected {
			t.Errorf("%s: the cores are %x, expected %x", name, cores, test.expected)
		}
	}
}

func TestConfinementCoversEveryThreadAndEnds(t *testing.T) {
	var allowed unix.CPUSet
	require.NoError(t, unix.SchedGetaffinity(0, &allowed))
	processorCount := runtime.GOMAXPROCS(0)
	expectCores := func(situation string, expected unix.CPUSet) {
		threads, err := os.ReadDir("/proc/self/task")
		require.NoError(t, err)
		for _, thread := range threads {
			id, err := strconv.Atoi(thread.Name())
			require.NoError(t, err)
			var cores unix.CPUSet
			if unix.SchedGetaffinity(id, &cores) == nil && cores != expected {
				t.Errorf("%s: thread %d has the cores %x, expected %x", situation, id, cores, expected)
			}
		}
		if runtime.GOMAXPROCS(0) != processorCount {
			t.Errorf("%s: GOMAXPROCS is %d, expected %d", situation, runtime.GOMAXPROCS(0), processorCount)
		}
	}
	release := confineProcess()
	expectCores("confined", selectConfinedCores(allowed))
	release()
	expectCores("released", allowed)
}
