# limits-01: after a failback, edits of one versioned key stop every user's writes to its shard

- Class: HANG
- State: fixed
- Found by: an independent test of limits
- Test: `TestRowsOfACommandAreIndependentOfTheHistory`, `TestCoalescingAndSlicesChangeNoVersion`, `TestKeyWithTooManyEditsRefusesOnlyWritesThatEndARun` (internal/shard)
- Cost: each key edit reads the key's other ones, usually three. From 256 key edits that cannot be dropped, a key refuses some writes until it is settled. Needs cluster version 5

After 20,000 edits of a key during an outage, 20 further edits a second made another user's uploads to the shard fail, also after the drain.

The drained version showed the outage's edits as derived ones. So each later edit called `settleChanges`, which decoded every key edit, on the shard's only applier.

Now each cluster removes the key edits that a later one overwrites, so 100,000 edits leave about three. See [the design](key-history-bounds.md), which also lists what remains.
The original script passes: none of its phases has failed uploads above its limit.

**Independent test.** Keys with long histories matched a model on separate processes, through up to four failovers, killed nodes and an upgrade; the bound on key edits has one open gap, [hotkeys11-01](bug-hotkeys11-01.md).
