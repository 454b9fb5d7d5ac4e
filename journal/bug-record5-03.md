# record5-03: two standby nodes answered under the previous policy after PutBucketPolicy had returned

- Class: SECURITY
- State: not reproduced
- Found by: an independent check of the clients' record
- Test: none
- Cost: none

On 2 x 20 nodes of a saturated host, during a double failover over a link of 1 MB/s, PutBucketPolicy returned after 2.95 s. Two standby nodes then refused one read each that the new policy allowed. A revocation could lag in the same way.

The duration suggests that the request ended at its limit of 2.75 s for nodes that do not answer, which [the manual](../docs/catalog.md#revocation) describes. That was not proved.
It did not recur in 820 revocations over throttled links on 2 x 8 and 2 x 14 nodes.
