package main

import (
	"os"
	"runtime"
	"strconv"

	"golang.org/x/sys/unix"
)

const (
	// A confined process keeps 1/confinedCoreDivisor of its cores, and at least minConfinedCoreCount.
	confinedCoreDivisor  = 3
	minConfinedCoreCount = 8
)

// confineProcess restricts all threads to selectConfinedCores until release is called. Unlike a lower priority, that needs no privilege to be undone.
func confineProcess() (release func()) {
	var allowed unix.CPUSet
	if unix.SchedGetaffinity(0, &allowed) != nil { // The machine has more cores than the set.
		return func() {}
	}
	runtime.GOMAXPROCS(runtime.GOMAXPROCS(0)) // It would otherwise follow the affinity, and the node sizes its pools by it.
	setProcessAffinity(selectConfinedCores(allowed))
	return func() {
		setProcessAffinity(allowed)
		if os.Getenv("GOMAXPROCS") == "" {
			runtime.SetDefaultGOMAXPROCS()
		}
	}
}

// selectConfinedCores returns the last cores of allowed. All nodes of a machine select the same ones, which bounds their sum.
func selectConfinedCores(allowed unix.CPUSet) unix.CPUSet {
	count := max((allowed.Count()+confinedCoreDivisor-1)/confinedCoreDivisor, minConfinedCoreCount)
	for core := 0; allowed.Count() > count; core++ {
		allowed.Clear(core)
	}
	return allowed
}

// setProcessAffinity repeats its pass until that finds no new thread, which may have inherited the previous cores.
func setProcessAffinity(cores unix.CPUSet) {
	for visited, previousCount := map[string]bool{}, -1; len(visited) > previousCount; {
		previousCount = len(visited)
		threads, _ := os.ReadDir("/proc/self/task") // Without /proc, the process is never confined.
		for _, thread := range threads {
			if id, err := strconv.Atoi(thread.Name()); err == nil && !visited[thread.Name()] {
				visited[thread.Name()] = true
				_ = unix.SchedSetaffinity(id, &cores) // The thread may have ended.
			}
		}
	}
}
