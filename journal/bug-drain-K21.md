# drain-K21: one lost body keeps its epoch undrained

- Class: HANG
- State: open
- Found by: an independent test of the drain
- Test: `TestLostBodyDoesNotBlockTheDeletionOfAnotherBucket` (internal/tools/simulation)
- Cost: none
- Known issue: An unshipped object whose body is lost on every replica keeps its epoch undrained, which stops DeleteBucket and lifecycle rules in every bucket. `verify --bodies` names the key; delete it or upload it again.

After the three pack disks of an unshipped upload were replaced, its epoch was undrained after 60 s, DeleteBucket of another bucket answered 503, and nothing expired. A delete of the key ended that within 2 s.

The entry holds back its shard's shipped version, and DeleteBucket and the lifecycle rules test the epochs of the whole deployment.

No fix was attempted. Dropping the entry would report a lost write as drained, and its body may yet return with a disk. A fix needs evidence of a drain for each bucket,
in the control group and in the stable version, on which the merge of later deletes depends.
