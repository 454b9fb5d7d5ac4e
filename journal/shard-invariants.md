# Asserting the shard's invariants in tests

**Problem.** The history checker and the key search see only what clients see. A leaked reference, a wrong counter or a register that goes back in a row that nobody reads
can stay invisible for a whole test. Only the pack table had a recount, in three tests.

**Choice.** Two checks in `internal/shard`, because they need the row formats.

- `invariants.go` compares each record with the row that it replaces, in `setRow`, and each published state with the previous one. Without a handler that is one nil check.
- `recount.go` recomputes the counters from one snapshot, once at the end of a test. A wrong counter stays wrong, so checking it earlier would only name the command.

**Rejected, without measuring.** A build tag would give the tests another binary than production. A shadow copy of every record's versions needs memory and
has to be rebuilt after a snapshot install, and the batch already has the previous row.

**What the first runs reported.** None was a bug of the product.

| Report | Cause |
|---|---|
| All four registers of a version's row decrease | A version's tombstone keeps its earliest removal. I had missed that exception |
| A live version with edited headers becomes a tombstone below that edit | The same rule: a purge had removed the version, and its sweep had not reached the row. It took a random seed of `TestDateOfOtherContentNeverValidates` |
| Content is created below the stable version | An operator's repair (`Merge.RestoreMissing`) |
| A bucket's usage is one too low | The handler had ended the test in the middle of a batch. It now fails the test after the batch |
| Blob references and `DeferredCount` differ in `TestEveryValidatedCommandApplies` | Its commands have random fields, such as an upload record or a tombstone with parts, or arbitrary deferred entries in an `Acknowledge`. That test skips the checks |

**Schedules.** The checks start no goroutine and take no virtual time, but the log digests of seeds 1 to 3 changed all the same, as they may with any change of the sources.
