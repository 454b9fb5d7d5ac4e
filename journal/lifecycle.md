# Lifecycle rules

**Problem.** An expiry is a delete that no user asked for at that moment. On a new primary it would get the new epoch, and supersede an
unshipped upload of the same key. With the check for undrained epochs removed, the simulation loses that upload: it is a planted defect.

| Option | Verdict |
|---|---|
| Both clusters expire independently | Their tags and versions differ while changes are unshipped, so they would diverge |
| Pull each object before its expiry | A pull can be incomplete, and needs the old primary |
| An index by expiry date | Every write would pay for it, and each change of the rules would rebuild it |
| The primary's shard leaders scan daily, after the drain | Chosen. All ages end at midnight UTC, so a second scan in a day finds almost nothing. |

Only the last was built. One command carries up to about 128 conditional deletes and runs them through the code of user writes, so they
share its epoch seal and bucket fence. A change of the rules raises that fence.

The leader's own clock was the first plan. One clock set a year ahead would then empty the bucket in both clusters, where today it only
fails signatures. So the date comes from a majority of the control voters.

A delete marker is removed only if the scan found it alone. Removing it in the same command as its last version could let the standby see
the marker go first, and show the deleted object.

The position of a scan is in memory. A new leader starts again, which costs reads but no writes.

The first test of the drain passed for the wrong reason: it cut the link before the old object had replicated, so the new primary had
nothing stale to expire. The planted defect exposed that.
