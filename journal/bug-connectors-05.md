# connectors-05: the documented export skips objects when its program restarts

- Class: LOSS
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestPipedChangesResumeAfterWhatTheConsumerHasApplied` (test/scenario)
- Cost: a program behind a pipe must store the cursor. One that does not gets the same events again at each start

`epochstore changes --cursor-file | PROGRAM` lost 90 of 100 objects when the program exited at the eleventh.

**Cause.** The command stored its cursor once a page was in the pipe.

**Fix.** Into a pipe, the command prints the cursor with the last event of each page, and the program stores it. The command itself moves it only over pages without
events, once the file shows that the program has caught up. A regular file is synced before the cursor is stored.

**Rejected by reasoning.** Running the program once for each page needs no cooperation, but is a new interface. Refusing a pipe would stop existing exports, where repeating events is safe.

**Independent test.** Two other moments of a restart gave a wrong export ([feed11-03](bug-feed11-03.md), fixed).
