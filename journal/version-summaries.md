# Finding a key's current version

## Problem

No row said which version was current, so each read and write of a versioned key opened an iterator. That reads a block of every sublevel, sorts the memtable, and uses
neither the key filter nor the row cache. The sender opened another for each unit. The floor is one more point lookup than an unversioned key needs, and one more row per write.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Treat a key's versions as a directory, by which sstables can be filtered | A hot key has a version in every sublevel |
| A cache in memory | A drain's keys are all misses |
| A copy of the current record in a row of the key | One lookup for HEAD, but GET still needs the body's row, and the index doubles |
| A summary row with the highest visible version, and the four latest changed | Chosen |

- **Reads** take no snapshot. A counter that is odd from the end of a batch until its state is published tells a reader whether its lookups saw one moment. If not, it takes the snapshot.
- **An absent key** costs two probes of the key filter: the summary and the null version.
- **An unconditional upload** does not read the current version if every date of the key is two minutes old. It needs only that version's position and date, and any old date gives the same result.
- **The sender** looks up the summaries with the records, in one sorted batch. If no other row is above the shipped version, the due record is the whole unit.
- **A key with at most four rows** is listed completely, so its history is read by point lookups too.
- **The row count** deletes the summary with the key's last row, so that erasure finds no name. A count cannot be applied twice, so the conversion of existing data
  advances a row key, and only changes beneath that update a summary. `CheckCounters` compares every field with the rows.

## Result

`BenchmarkVersioning` on seven cores of a busy machine, with the index in memory-backed files, in µs. Uploads are CPU time with flushes and compactions.
Ranges are of three alternating runs. The earlier code ran once.

| | Before, 100,000 keys | Versioned | Unversioned | Versioned, 1,000,000 keys | Unversioned |
|---|---|---|---|---|---|
| Read of 1,000 hot keys | 47 | 3.3 to 4.8 | 2.0 to 3.9 | 3.6 to 4.7 | 1.8 to 3.2 |
| Of any key | 46 | 4.1 to 4.8 | 2.0 to 3.0 | 25 to 29 | 9.6 to 13 |
| Of an absent key | 27 | 1.0 to 1.2 | 0.4 to 1.0 | 1.1 to 2.1 | 0.6 to 1.1 |
| Upload of a new key | 50 | 22 to 23 | 9.5 to 12 | 16 | 14 to 16 |
| Of a hot key | 76 | 14 to 18 | 5.5 to 6.3 | 14 to 15 | 9.7 to 14 |
| Of any key | 44 | 15 to 17 | 9.8 to 14 | 52 to 57 | 18 to 25 |

**The goal of twice the unversioned cost is met in about half of these cases, and the others take 2 to 3 times as long.** A read of an uncached key needs two blocks in place of one. An unversioned upload of a hot key
replaces a row in the memtable, while a versioned one adds a row that must be flushed. The upload of any key in the larger store was not profiled.
In one run each, reading the summary once per write and skipping an old current version took that upload from 29 to 20 µs at 200,000 keys.

Removing the current version of a key with more rows still opens an iterator, and so does a read under a purge that awaits its sweep. Each versioned key has one more row, of its name and about 30 bytes.
