# lifecycle-02: a deleted bucket's lifecycle rule returns and deletes new uploads

- Class: LOSS
- State: fixed
- Found by: an independent test of lifecycle rules
- Test: `TestRevivedBucketWithUploadsStaysPrivateAndIsReported` (test/simulation)
- Cost: none

20 of 20 new uploads expired under the rule of a bucket whose deletion the survivor had missed. The cause and the fix are those of [22.10](bug-22.10.md): the rules go before the drain can end. The case loses 0 of 20.
