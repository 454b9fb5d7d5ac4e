# promises-02: a paused node of a local cluster can outlive its supervisor

- Class: PROMISE
- State: fixed
- Found by: an independent test of the timer slack
- Test: `TestMainGoroutineStaysOnTheThreadWithTheParentDeathSignal` (cmd/epochstore)
- Cost: none

After SIGKILL of the supervisor of `dev up`, 2 of 123 paused nodes kept their processes and ports. No release has the bug.

**Cause.** A build with cgo executes itself again to raise its timer slack. Linux keeps the parent-death signal for each thread, and only the first thread has it.
The main goroutine had moved to another thread in 54 of 300 starts on six busy cores.

**Fix.** The main goroutine is locked to the first thread from `init` until after that step. It moved in none of 300 starts.
