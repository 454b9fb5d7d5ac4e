# fix23-01: after a second forced failover, the returning witness again revived a public bucket

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix for fix19-03
- Test: `TestBucketThatIsMergedAfterAWriteOffIsNotPublic` (internal/control)
- Cost: once a forced failover has been followed by a write-off, the buckets that return after any later one have public access blocked too

This is [fix19-03](bug-fix19-03.md) with another forced failover before the witness returned. The check looked only at the latest one, which had no write-off. It now looks at all of them.
