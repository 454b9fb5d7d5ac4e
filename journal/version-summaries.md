# Finding a key's current version

## Problem

No row said which version was current, so each read and write of a versioned key opened an iterator. That reads a block of every sublevel, sorts the memtable, and uses neither
the key filter nor the row cache. The sender opened another for each unit, and two per round to learn that a bucket has no versions: a tenth of its CPU in one drain of an unversioned bucket.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Treat a key's versions as a directory, which sstables can be filtered by | A hot key has a version in every sublevel, and no cache would serve it |
| A cache in memory | A drain's keys are all misses |
| A summary row with a count of the key's rows | One wrong count would hide versions or keep a purged name |
| A summary row that names an existing row above which no version is visible | Chosen. Updates are idempotent, so existing versions are summarized between writes. If that row is not visible, the iterator runs as before |

The summary also bounds the registers of the key's other rows. If that bound has shipped, the due record is its whole unit, and the sender reads nothing more.
The receiver merges a unit of one offer without a plan, unless the shard has pending offers. Lookups in a snapshot now use the key filter and the row cache until the next flush.

## Result

Three alternating runs on a busy machine, in µs. Reads and uploads are from `BenchmarkVersionedKey`, after 16 flushes. The drain is that of [key-units](key-units.md), with scattered names.

| | Unversioned | Versioned, before | Versioned, after |
|---|---|---|---|
| Read of the current version | 1.7 to 2.2 | 118 to 155 | 4.1 to 5.7 |
| The same, of 100,000 versions | | 90 to 145 | 4.9 to 6.5 |
| Upload | 8.3 to 9.5 | 62 to 76 | 16 to 17 |
| CPU per drained record | 35 to 40 | 243 to 265 | 53 to 62 |

A key with several unshipped versions still costs the sender an iterator. So does the removal of a current version that has others beneath it. Each versioned key has one more row.
