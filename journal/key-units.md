# Shipping and pulling a key as one unit

## Problem

In 1.1.0 each version, delete marker and key edit shipped alone. Two special cases hid that: a version's tombstone named the sender's current
version, and a pull of the current version followed up with at most four pulls of single versions. An audit got past both:

- With five versions removed, a pull stopped after four and served the oldest.
- The filter and the pull ignored key edits.
- A pull fetched a delete marker and settled the key. Removing the marker uncovered a version whose revocation had not shipped.
- An incomplete pull settled the key too, so the next request acted on the stale record without saying so.

## Options

Only the last of each group was built. The others were rejected by reasoning, not by measurement.

| What is sent | Verdict |
|---|---|
| One dirty entry per key, with all its rows | Changes the dirty list, the drain report and retention. A key with n versions costs n rows per write |
| The sender names the current version, as before | Wrong when the receiver has removed that version |
| Dirty entries stay per record. Each offer brings the key's rows above the shipped version, up to a limit, and says where it stopped | Chosen. A steady write usually sends one row, and the receiver asks for lower versions only if the current one may be there |

| Where an incomplete pull is kept | Verdict |
|---|---|
| The leader's memory | Lost in an election, and write conditions are evaluated at apply |
| In the object's row | Every listing, merge and `verify` would have to know of it |
| A row of its own, which counts only while it would change the content | Chosen. No merge reads or clears it, so the drain pays nothing |

## What went wrong

- "Wait for the sender's current version" starves a key that changes faster than the link, because that version is always a newer one. So a backlog has an
  end, and a later upload ships without its successors. At first the end moved only when the peer returned from an outage. The search found
  `delete, upload` during a cut too short to be noticed, where the marker became current first. The end now also moves whenever it has shipped.
- A request skipped its pull if the local record was of the current epoch. After the removal of the null version that record is a tombstone, and says nothing
  about other versions. The search found this too; 1.1.0 had the same fault.
- Key edits merged at once, because they need no body. While the removal of a private version waited, "make public" therefore found that version
  as its target. A key edit that grants now waits with the changes before it.

## Cost

A pending record outlives the old primary. If that fails again, `If-Match` with the older ETag and `If-None-Match: *` fail until it returns, it is rebuilt, or
someone overwrites the key. Letting them pass would supersede an upload that the primary knows of.

CPU time per drained record, over all six replicas in one process: 20,000 keys with one 64-byte upload each, five alternating runs on a busy machine.

| Bucket | Before | With units |
|---|---|---|
| Unversioned | 21 to 31 µs | 21 to 31 µs |
| Versioned | 20 to 31 µs | 79 to 112 µs |

The first build took 172 to 182 µs for versioned keys, most of it in the sender's lookups. One snapshot per batch, and skipping the namespaces in which a bucket
has no record, were measured only together. Each unit still costs the sender an iterator and the receiver a snapshot.
[version-summaries](version-summaries.md) removed both.
