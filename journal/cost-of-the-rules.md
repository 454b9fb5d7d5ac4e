# What held copies and replaced state cost a drain

**Problem.** On an idle machine, the default drain of `bench failback` took 19.6 and 21.4 s, against 17.9 and 17.7 s at e19a6ed, in alternating runs. A third pair on a contended host gave 29.0 against 33.3 s.
[Held copies](held-copies.md) and [replaced state](replaced-state.md) both add work to each merged overwrite. The question was how much of it is waste.

All figures below are from alternating runs on 32 cores with a load of up to 170. The allocation counts repeat; the times drift by more than most differences.

## Held copies

`go test ./internal/shard -run xxx -bench 'Apply$/archive' -benchmem -benchtime 150x -hold-epoch 1`, in which 23% of the offers overwrite an old object:

| Variant | CPU ns per change | Allocations per iteration |
|---|---|---|
| Without holding | 10,199; 12,358; 12,824 | 27,925 |
| Holding | 11,652; 13,773; 14,631 | 29,949 |
| Holding, without the waste | 12,279; 13,311; 13,856 | 28,063 |

Two things were waste. Each copy read and rewrote its bucket's counter row, which is now written once per batch, like the bucket's usage. And the copy's row key grew through several allocations.
They were measured only together. Removing them saves 93% of the allocations that holding added. The time fell in two rounds and rose in one, so no gain in time is established.

The rest is the copy's row: its encoding, its insertion, and its flushes and compactions. The lookup before it stays, because a superseded copy or a repair may have left a row for the same content.

## Replaced state

`BenchmarkMergeOverwrites`, in memory:

| Overwritten object | Standby, µs per record | Primary, µs per record | Added allocations per record |
|---|---|---|---|
| Private | 3.7, 4.1, 3.9 | 3.4, 4.0, 4.1 | 2 |
| Shared, with a checksum header | 3.4, 3.9, 3.4 | 5.1, 4.4, 5.0 | 10 |

`deriveReplacedState` had 6% of a profile of all four cases, and reads no row for an overwrite. Nothing was changed.
Hashing a single grant without a map gave 4.6, 4.6 and 4.3 µs for the shared object, and saved no allocation. That is within the noise, so the special case was dropped.

## What this does not explain

Holding adds 11 to 14% to the CPU time of applying a merge in `archive`, and applying is only a part of a drain. These benchmarks do not show that the two rules account for the whole difference.

A second series, on another host and with the waste removed (7b0068d), gave 22.4, 24.1 and 19.9 s against 30.5 (contended), 24.0 and 22.5 s. So the sign of the difference changes between series.
The cost to a whole drain is somewhere between nothing and the first series' 10 to 20%. That series also had 20 to 26 failed header edits in each drain, which [replaced state](replaced-state.md) no longer refuses.
