package devcluster

import "time"

// cpuShare configures a node that shares its machine with the other nodes.
type cpuShare struct {
	// threadCount is GOMAXPROCS. With the default, each process would spin idle
	// threads on cores that the others need.
	threadCount int
	// timerSlack is how late the kernel may end a sleep. The runtime's monitor and
	// its idle threads poll in sleeps of a few microseconds, and with more processes
	// than cores those wake-ups preempt requests (journal/sharing-one-machine.md).
	timerSlack time.Duration
	// startInterval separates the starts of a cluster's nodes. Each replays its log
	// at full speed, and together they would take the cores of the other cluster.
	startInterval time.Duration
}

func chooseCPUShare(processCount, coreCount int) cpuShare {
	// The cores are divided among one cluster's nodes, because only the primary serves reads.
	share := cpuShare{threadCount: max(2, coreCount/max(1, processCount/2))}
	if processCount > coreCount {
		share.timerSlack, share.startInterval = 3*time.Millisecond, 150*time.Millisecond
	}
	return share
}
