# Where the time of a failback goes

One machine shows neither the long tail nor the network's limit. So the question for separate machines is: at full size, how long does each phase of the drain take,
what do the machines do meanwhile, and why are the last ones last?

## Method

`bench failback --backlog 20000000 --rate 60000 --body-size 4096 --concurrency 512 --baseline 10s` on 2 x 40 virtual machines of 8 cores, 40 ms apart, with 16 load generators.
Twice a second, every node's `/proc/stat`, `/proc/diskstats`, interface counters and `/metrics` are recorded, and every three seconds its goroutine profile. A sending machine has finished a phase when every shard that it leads has.
The machines share their hosts, and their traffic passes through user-space tunnels that use their cores. Each column is one run, on its own set of machines.

**The limit.** The backlog has 35.9 GB of bodies that nothing supersedes. With a 7 + 3 code each of 40 receivers must take in 1.28 GB. Just before the run, plain TCP from all senders carried
316 MB/s into the mean receiver (161 to 348), of which users' writes need 13. That is 4.2 s, and the restart adds 0.9 s. Before the second run it carried 256 MB/s (104 to 349), which gives 5.2 s. Processors and disks are further from their limits than that.

## Results

The second column has corrections first, sender-built packs, the governor and generators that route to leaders. **Its machines were much slower**: the hosts took 22% of the median receiver's time, against 3%. So the columns are no alternating comparison.

The third has [grants for fragments](fragment-grants.md) and encryption at rest. The fourth also has the [corrected detector of late nodes](write-tail.md), late assignment of packs, and limits on urgent commands. Before their drains the hosts took 19% of the median receiver's time, and plain TCP carried 311 and 330 MB/s.
These two columns count shards instead of sending machines, and average over the whole drain.

| | e69082c2 | de58c859 | e4472f40 | 233d47ac |
|---|---|---|---|---|
| **Drain, and the limit** | **42.7 s; 5.1 s** | **39.6 s; 6.1 s** | **23.5 s; 5.0 s** | **23.0 s; 4.8 s** |
| Violations; failed requests | 0; 0 | 0; 0 | 0; 0 | 0; 0 |
| Seconds until half of the machines, 90% and the last had: | | | | |
| - elected their leaders | 0.7, 1.0, 1.1 | 0.9, 1.8, 2.3 | 0.8, 1.4, 1.8 | 0.8, 1.4, 1.9 |
| - shipped 1% | 4.3, 5.9, 6.6 | 1.6, 3.3, 4.8 | 1.7, 3.2, 8.3 | 1.7, 2.9, 6.3 |
| - shipped half | 16.9, 23.8, 26.7 | 15.3, 32.6, 36.3 | 9.2, 15.8, 19.8 | 9.2, 14.1, 15.8 |
| - shipped everything | 26.5, 33.8, 42.7 | 22.6, 34.6, 39.6 | 14.4, 20.0, 23.4 | 14.3, 18.3, 22.9 |
| Long tail | 8.9 s | 5.0 s | 3.4 s | 4.6 s |
| Deletes and ACL changes durable; stale window | 42.7 s; 0.9 s | 11.9 s; 3.1 s | 13.2 s; 9.9 s | 9.0 s; 2.0 s |
| Write, median and p99, before; during (ms) | 17, 206; 26, 126 | 17, 119; 30, 283 | 15, 132; 24, 459 | 15, 79; 23, 159 |
| Read without a pull, likewise | 10, 130; 12, 114 | 8, 93; 11, 128 | 4, 71; 6, 128 | 4, 34; 7, 58 |
| Request with a pull (ms); their share | 80, 217; 2.4% | 100, 614; 0.6% | 100, 1,196; 1.2% | 83, 459; 1.0% |
| The median receiver, until 90% had finished: | | | | |
| - cores computing (before the restart); stolen; idle | 51% (37%); 3%; 43% | 41% (30%); 22%; 34% | 40% (27%); 16%; not computed | 43% (25%); 18%; not computed |
| - received from nodes; sent (MB/s) | 87; 65 | 82; 49 | 84; 23 | 76; 31 |
| - disk busy; written (MB/s) | 30%; 73 | 43%; 79 | 42%; 107 | 39%; 103 |
| The median sender: | | | | |
| - cores computing; stolen; idle | 24%; 2%; 72% | 23%; 12%; 62% | 31%; 12%; not computed | 29%; 22%; not computed |
| - sent (MB/s); disk busy | 40; 15% | 55; 18% | 88; 22% | 80; 24% |
| What a sender's batches wait for | 97% the peer's answer, with a full window; 3% the link's credit | 60% their pack's write; 29% the peer's answer; 11% their turn on the plain route | Not analysed | Not analysed |
| What they wait for on the receiver | 81% their pack's write; 15% the Raft commit; 4% the scheduler | 74% a pack of the plain route; 17% the Raft commit; 9% the scheduler | Not analysed | Not analysed |
| Why the last were last | A slower machine. Every shard had 140,000 objects. The last five shards' receiving leaders had 13 to 21% of their time stolen | Waiting for others. About ten shards fell back to the plain route, where their packs queued behind repairs | Leadership moved 39 times on the primary, also onto nodes with 50% of their time stolen | Senders with 30 to 50% of their time stolen, whose leadership moved to a neighbour that was little better |

## What follows from it

**At e69082c2 the machines mostly wait.** No resource is half used by the drain. A shard's rate is its window divided by the time to collect, encode and distribute a pack, so a leader that is a little slow paces its shard.
The first four seconds go to the reverse catch-up of 1.4 million objects. The node with the last two shards was marked slow only after the drain.

A slice of 2 x 5 machines, three of whose receivers lost about 25% of their time to their hosts, took 74 s with a third of its cores idle. So slow machines cost far more than their share.

The baseline's p99 is no healthy one: a receiver had half of its time stolen, and its commits took 73 ms on average, against 6.5 ms on the median node.

**At de58c859 they still wait, for each other.** These stand in the way, largest first:

1. A pack waits for the slowest of its ten fragments, which holds the drain at 1.7 GB/s from second 6 to 21. On about 15 receivers with slow syncs, 14 to 51 fragments queued for the disk's elastic share, because the governor swung between 1 and 32. The others had under one. Builders place fragments without regard to that.
2. 2,955 of 4,150 packs left out a late fragment. The primary repaired 3,070 packs during the drain, in a class above it, and read 24.9 GB for that: about half of what it sent.
3. 8% of the bodies took the plain route, probably after a false finding of a scarce link, which logs nothing. Those shards moved only when the repairs ended. One leader committed 17 MB in 33 s, and then 115,000 objects a shard in 6 s.
4. Users' writes waited in the replication stage, whose mean rose from 9 to over 30 ms with the drain's inflow. Only means were sampled.

**At 233d47ac the first three of those are gone.** 27 packs were incomplete, and the primary wrote one pack itself. The drain still takes 4.8 times the limit:

1. The bulk moves at about 850,000 objects a second from second 4 to 14, or 143 MB/s into the median receiver, where plain TCP carries 330. The receivers' governors hold the fragments back for their users, with slowdowns of 2.7 to 4.3 on four nodes in five.
2. The last tenth takes 8 s. A shard's three replicas are on adjacent nodes, so it cannot avoid three noisy neighbours.
3. The restart and the corrections take the first 4 s, in which few bodies move. [Shipping bodies beside them](two-way-link.md) delayed pulls and deletes.
4. Write p99 doubles. It is 300 to 350 ms in seconds 1 to 3, and 105 to 180 ms until second 14. [Plain TCP at the drain's rate](write-tail.md) alone doubles an echo's p99 on these machines.

## The final runs

Questions that one machine cannot answer: does the drain's gain over e19a6ed hold with a slow sender and receiver, and on a capped link? Does a power loss during a drain lose anything?
What do a large store, versions, encryption and a feed cost on separate disks? Does packing keep up for minutes? And do three runs at full scale agree?

[The manual](../docs/performance-separate-machines.md) has each run's figures. The slices ran d468c6bf, two at a time and in step, for 149 core-hours.

### On the slice

**The drain's gain holds with a slow sender and receiver:** a median of 15.4 s against 50.2 s. The slow nodes' cost does not show through the noise, since a run without them took 14.7 s.
Part of the gain belongs to the routing, which the benchmark of e19a6ed lacks: its slow receiver raised the baseline's write p99 to 112 to 356 ms. Its worst run also had the most steal.

The limit is 4 to 4.5 s: 1.48 GB of fragments into each receiver at 406 to 464 MB/s, and the restart. So the drain takes 3.5 to 4.5 times the limit. In the run without slow nodes:

1. Receivers took in 126 MB/s, and computed for 46% of the time, with 22% stolen. Senders computed for 26%. No resource was full, and the median governor's slowdown was only 1.1.
2. The last shards had a receiving leader whose governor's slowdown was 2.3. The last tenth took 1 s, so the slice has almost no tail.
3. Users' writes wait in replication, whose p99 rose from under 33 to under 92 ms. Syncs went from 12 to 24 ms, and applies from 1.5 to 17 ms.

**On a capped link the drain is slower than that of e19a6ed,** in both pairs: 1.34x and 1.47x of the limit, against 1.31x and 1.28x. The wrong guess was that [the corrected window](two-way-link.md) would close the gap.

| | d468c6bf | e19a6ed |
|---|---|---|
| Bodies sent in the first 5 s (MB/s) | 3.3, 2.3 | 14.9, 17.1 |
| From second 10 to 45, of the link's 50 | 39.6, 38.5 | 47.2, 47.9 |
| In the other direction, with 31 MB/s of uploads | 25.3, 25.2 | 23.1, 24.2 |

Corrections first cost 4 s, and make deletes durable 3 to 4 s earlier. The rest is a link that stays a fifth empty, while users' write p99 is 42 and 52 ms instead of 105 and 133. Every sender moves 7.7 to 8.3 MB/s, and nearly all of its shipments wait for the link's window or behind it, with idle governors. So the window, which bounds the queue, sets the rate.
Only three of the primary's five nodes sent in the other direction.

**A large versioned store drained in 68 s** ([later runs](separate-machines.md#the-large-versioned-store) took 48 and 55 s), or 3.4 times the large unversioned one, on other machines. The last run of that kind took 24.7 s for 1.5 million changes. Three things differ, and were not separated:
one receiver had 46% of its time stolen, both clusters evicted held copies throughout, and the new primary's backlog stayed above 130,000 objects. The old primary shipped only 7% in the first 18 s.
In seconds 3 to 9, 70% of a sender's processor time merged the new primary's writes, and 27% read index blocks that were not cached. Two senders' governors had a mean slowdown of 13 to 15.
The check was stopped after 170 s, when it had made 4.5 million reads and its counter had stood still for 56 s. That counter leaves out the listings of versions.

**Real sizes for 185 s did not complete.** The disks have 25 GB free of 270 GB, so [the packs' reserve](../docs/disks.md#operate-disks) takes 9.7 GB, which the plan had overlooked. The primary reached it at second 104, and the standby at 175.
6,321 objects then stayed unshipped, with "the peer still needs the content after receiving it", and the run was stopped without a check. Two findings precede that:

- At second 100 the primary's logs held 7 to 9 GB, or about 60 s of uploads, where the pack age is 20 s. So the run does not show that packing keeps up at this rate.
- A standby node that was marked slow received a quarter as many fragments as the others, which therefore filled sooner.

A rehearsal of 12 s with a failover had a write p99 of 238 ms, was writable 3.8 s after the kill, and had no violation. One further start failed by an error of the procedure.

### At full scale

Three runs of 6d22842c on one set of machines, and real sizes between the second and the third, took 347 core-hours. A check takes about 190 s, nearly half of it for the last tenth of its reads, which the plan had underestimated. So the last two runs have none.

| | First | Second | Third |
|---|---|---|---|
| **Drain, and the limit** | **16.7 s; 4.6 s** | **17.9 s; 4.6 s** | **20.7 s; 4.7 s** |
| Seconds until half of the shards, 90% and the last had: | | | Not analysed |
| - elected their leaders | 0.8, 1.0, 1.3 | 0.8, 1.2, 1.6 | |
| - shipped half | 8.7, 10.5, 13.8 | 8.7, 12.3, 14.2 | |
| - shipped everything | 13.3, 15.8, 16.8 | 12.8, 15.7, 18.0 | |
| Write, median and p99, before; during (ms) | 19, 81; 33, 228 | 16, 82; 32, 191 | |
| The median receiver: cores computing; stolen; disk busy | 47%; 15%; 39% | 46%; 16%; 40% | 44%; 18%; 39% |
| - received; written (MB/s) | 110; 138 | 99; 128 | 89; 114 |
| The median sender: cores computing; stolen; sent (MB/s) | 34%; 11%; 108 | 32%; 15%; 97 | 32%; 16%; 89 |

The median fell from 23.0 to 17.9 s, but on other machines, so that is no alternating comparison. The write p99 during the drain is higher than it was, 191 and 228 against 159 ms, from the same baseline. The drain takes 3.9 times the limit. These stand in the way:

1. **The bulk takes 8 s.** From second 5 to 13 it moves 950,000 objects a second, or 168 MB/s into the median receiver: under half of plain TCP's rate. At that rate users' write p99 is already 135 to 713 ms a second, so a faster bulk and the latency gates exclude each other on these machines.
   The writes wait in replication, whose p99 rises from under 47 and 66 ms to under 183, while that of syncs only doubles to 33.
2. **The first 5 s move 23% of the objects.** They go to the restart and the corrections.
3. **The last tenth takes 3 to 5 s.** The last shards had senders with 25 to 45% of their time stolen, or a receiving leader whose governor had a slowdown of 1.6 to 4.6. A shard's replicas are on adjacent nodes, so a move of its leader often reaches another slow machine.

**25,000 writes/s of real sizes overloaded the primary,** although a slice had refused nothing in 12 s at the same rate per node. Its median node computed for 45% of the time and its disk was 26% busy, but writes waited in replication for a median of up to 92 ms and a p99 of up to 1 s.
The busiest node sent 316 MB/s and the median one 212, where plain TCP carried 139 to 490 into a machine of the other cluster. So the slowest machines' network is the likely limit, which was not proven. With the standby down, and no shipping, refusals fell from 18% to 3% of the uploads.
Some shards shipped so little that their oldest change was as old as the load. The check had made 2.42 million reads when it was stopped, and its remaining ones advanced at 1,000 a second.
