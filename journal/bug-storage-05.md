# storage-05: a damaged index byte that a write finds stops the node at every start

- Class: CRASH
- State: fixed
- Found by: an independent test of storage
- Test: `TestDamageIsRecordedWhenItsReaderFailsFirst` (internal/node)
- Cost: none

The index reported its damage on another goroutine, and the applier's own error, which did not name the damage, ended the process first. So no start salvaged the index.
Wrapping the error of each read would depend on every caller keeping the chain. Instead the node asks the index for its damage whenever anything fails, at run time or during the start.
The original case now has one fatal error and one salvage, and the node recovers.
