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

RESULT

Removing the current version of a key with more rows still opens an iterator, and so does a read under a purge that awaits its sweep. Each versioned key has one more row, of its name and about 30 bytes.
