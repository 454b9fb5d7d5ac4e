# record-16: a switchover can fail reads

- Class: PROMISE
- State: open
- Found by: a review of the project's records
- Test: `TestForwardedReadOutlastsSlowShipping` (test/simulation)
- Cost: none
- Known issue: While the old primary forwards requests after a switchover, a read through it gets 503 if the object, or a key that its listing matches, needs over 5 s to ship. A retry on the new primary succeeds.

The old primary forwards reads after a switchover, and later serves them from its own shards. So that they do not regress, the new primary answers a forwarded read only once what it saw has been shipped, and gives up after 5 s.

No fix was attempted. Answering at once would let the old primary's reads regress, and answering from its own shards would hide a write that it has just forwarded. A longer wait only moves the limit.
