# Dates as validators

A date that the store gave for other bytes of a key must never yield 304 or 206. `Last-Modified` has whole seconds, two clusters
issue it without seeing each other, and clocks can be 30 s apart.

## The first design

Each record had a lower bound on its date. A write moved it past the previous date, and a merge on either cluster moved it past
the date of the content that lost. Three cases gave a wrong 304:

| Case | Cause |
|---|---|
| A date read from the standby during a drain | The standby raised dates too, so the primary could issue the same second |
| A new object after a tombstone's collection | The date was forgotten, and the next clock was behind |
| Clock offsets within a cluster | "Within one second" compared two gateways' clocks, and a hot key ran into the cap on its lead |

## The design now

- **One issuer.** Only the shard that holds the epoch issues dates. A merge keeps a date with its content, and records a later date of
  other content as a conflict. A date with a conflict never validates. The primary replaces it and ships the record.
- **One clock.** The shard's leader writes its time and a clock ID into a 17-byte prefix of the command, which it need not decode. Two
  writes share a second only under one ID. A step of the wall clock changes the ID.
- **Collection keeps the date.** The shard stores the latest date that it has collected. It waits until its clock has passed that date,
  so with correct clocks the bound moves no other key's date.
- **A date that an undrained epoch may have issued does not validate.** The standby cannot tell when it has all the dates that
  the primary replaced, so it asks the primary about those that it issued itself.
- **A shared second never validates.** See [record-9](bug-record-9.md).

## Options that lost

| Option | Why not |
|---|---|
| Even seconds for `a`, odd for `b` | It needs no bound on clocks. But a key written every second runs ahead twice as fast as the clock, and `aws s3 sync` skips a changed file that is older than the object |
| Start each epoch's dates 30 s ahead | The same for every object written after a failover, even with correct clocks |
| One second more on every overwrite | A key written 100 times a second runs 100 s ahead each second |
| The content's date, ignoring header edits | A self-copy must advance the date |
| Validate only an exact date | S3 clients expect 304 for any later date, and two clocks can give the same second |
| Keep tombstones a minute longer | It delays `compact`, and a clock that is set back further still repeats a date |

## What the property test found

It runs 500 random steps on two real shards, and after each one tries every date ever given on both. It found these in the new
design, the last only after 15,000 histories had passed:

- A write shared the second of a date that had been merged from the other cluster.
- A tombstone ignored a conflict that was a few milliseconds before its own date.
- A new version shared the second of a deleted version's tombstone, although a purged version had it from another clock.
- A node that had not learned of a failover validated versions from it.
- A merge gave a noncurrent `null` version the second of the version above it, which was then deleted.

It rarely reaches a collection followed by a slow clock, so that case has a scripted test.

## What a review found

| Fault | Change |
|---|---|
| A leader whose clock was a year behind dated objects so that lifecycle rules expired them at once | The leader's time counts only within a minute of the gateway's, which the request's signature bounds |
| The standby returned every offer with a conflict. One too far ahead to replace thus kept its backlog from emptying while users wrote the key | It returns only a conflict that the sender can replace |
| A replaced date was the sender's clock at the drain, which reset the age of an object that had not changed | A date of the current epoch moves only to the second after the conflict. Any other uses the earlier of the two leaders' clocks |
| Each expiry, and each write through a gateway with a wrong clock, changed the shard's clock ID, and so moved every hot key a second further ahead | Such a write marks only its own record as one that shares no second |
| A key that is written every second gains a second per change of leader, and could exceed the margin of two minutes | The margin always includes the maximum lead. A lower cap on the lead would make dates go backward much sooner |
| A rebuilt cluster lacks the collected dates | The dates of the first minute of its epochs do not validate. Shipping the bound would need a log entry even for an empty shard |

## Limits

Versions are separate records, and no merge compares their dates. So a read of the current version is never validated by a date near an
unplanned failover. A key that once had a date over 15 minutes ahead is not validated by date until it is written after the clock has come that close.
