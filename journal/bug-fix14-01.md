# fix14-01: the receiver of a written-off body did not know that it stored zeros

- Class: WRONG
- State: fixed
- Found by: an independent test of the fix for admin3-01
- Test: `TestPlaceholdersAreCountedAndRepairedWithoutARead` (test/simulation), `TestOnlyConsecutiveReadFailuresCountTowardAWriteOff` (internal/replication)
- Cost: a 64-byte comparison for each body that a replica applies, and a checksum if it starts with zeros

A rebuild with `--write-off` copied 20 objects as zeros. After the source's fragments returned, `status` was healthy and nothing was repaired, so the loss of the source would have lost the objects.

A body counted as lost only after a failed read, and nothing read the placeholders. Every replica now recognizes one when it applies the entry: zeros that do not match their checksum.
The commit adds it to the lost bodies, which `status` counts and the node retries every ten seconds, and makes the next start scrub. No row or log entry changes.

The sender had a related fault, found by reading. Failures of any kind counted toward the wait before a placeholder, so one read error after 13 s of refusals by the peer shipped zeros.
Now all attempts of the last 12 s must have failed to read the object. The timer is per object, so one of its chunks can still be replaced after a single error; the receiver's retry repairs it.
