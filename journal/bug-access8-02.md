# access8-02: a standby's refusal after a strict tag edit ends before the later bodies arrive

- Class: PROMISE
- State: open
- Found by: an independent test, in 1 of about 120,000 sampled histories of the key search
- Test: `TestStrictTagEditStillDeniesWhileItsTargetLacksItsBody` (test/keysearch)
- Cost: none
- Known issue: If a versioned bucket stops being strict during an outage with three failovers, a standby that has refused an older version because of a tag edit can serve it again until a later upload's body arrives. That version and the later upload both permit the read.

Cluster a showed version 1.2, and had the record of version 2.3 without its body. A tag edit in a strict bucket, whose target was 2.3, made a policy refuse the read of 1.2.
After another failover, cluster b uploaded version 4.1 without the tag. During the drain, cluster a permitted the read of 1.2 again before it had the body of 4.1.

The [guarantees](../docs/guarantees.md#pulls) require that every later record which the cluster has heard of permits such a read. No content became readable that had always been private.

**Cause.** Not established. The history passes with an ordinary tag edit, and without the last failover and upload.
