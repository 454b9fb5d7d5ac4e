# Splitting the shard package

`shard` had 77 files and 9,600 lines, and `shardrpc` had five jobs. A part got a package of its own only if it needs neither a record nor a command,
so that its interface is smaller than its code: row keys, the paged queue, the pack and blob tables, the cache of empty ranges, routing and listing.

## Options that lost

These were judged from the dependencies between files, and not built.

| Option | Why not |
|---|---|
| A package of command types | Each `apply` method would become a case of one type switch, away from its type, and any MessagePack value would compile as a command |
| Packages for versions, key edits, retention or the dirty list | They all pass through `replaceRecord` and one state row, so the split would export the transaction |
| All old rules in `migrate` | Those that write records need the transaction, and `shard` imports `migrate`. They stay in `legacy_*.go` |
| The catalog apart from `control` | A command changes the configuration and the catalog's rows in one step, so nearly every row function would be exported |

## Checks

The same 143,204 random commands gave identical results and tables before and after. They reached no retained copy, referenced blob or local part,
which the package's own tests cover. In three alternating runs on a busy machine, `BenchmarkApply/leader` took 11.3 to 13.9 µs a change
before and 9.8 to 14.3 µs after, with the same allocations to within 0.1%.
