# clients-08: a completion beside a repeated part got `InvalidPart`

- Class: WRONG
- State: fixed
- Found by: an independent test of the clients
- Test: `TestCompletionComparesAReplacedPartByItsETag` (internal/gateway)
- Cost: none

63 and 65 of 200 valid completions got `400 InvalidPart` when a duplicate of their part committed at the same time. The node reads the parts and commits their blob IDs, and the shard refused the replaced blob although its ETag was the same.

After that refusal the node now reads the parts again, and compares the ETags anew.

Its case passes: no completion got `InvalidPart`.
