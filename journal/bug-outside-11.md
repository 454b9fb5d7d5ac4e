# outside-11: a notification filter reads back changed

- Class: WRONG
- State: open
- Found by: an independent test
- Test: `TestNotificationFilterReadsBackUnchanged` (test/scenario)
- Cost: none
- Known issue: GetBucketNotificationConfiguration returns a filter in the store's own URL encoding, such as `year%3D2024/` for `year=2024/`, so OpenTofu plans a change after every apply. The filter selects the right keys; write it in the encoded form.

With `filter_prefix = "year=2024/"`, OpenTofu's plan after a successful apply had a change. `summer%20trip/` read back as `summer+trip/`. Amazon S3 was not run for comparison.

**Cause.** `parseNotificationFilter` stores only the decoded value, and `addFilterRule` encodes it again.

No fix was attempted.
