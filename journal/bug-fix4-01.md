# fix4-01: a returning cluster does not wait for a replaced witness

- Class: LOSS
- State: fixed
- Found by: an independent test of the fixes for forced failovers
- Test: `TestMergeAwaitsTheSuccessorOfTheWitness` (internal/control)
- Cost: the returning cluster also waits for a witness that was replaced during the outage

After a forced failover the returning cluster waits for the witness, whose watermarks reveal old disks. If the witness had been replaced while the forced cluster was away, the merge removed the old witness and awaited no other, so old disks went unnoticed.

The merge now awaits the successor. On real processes all 200 acknowledged objects arrive.
