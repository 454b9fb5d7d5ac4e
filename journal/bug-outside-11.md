# outside-11: a notification filter reads back changed

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestNotificationFilterReadsBackUnchanged` (test/scenario)
- Cost: a filter that is not in the encoded form is stored twice in the catalog

With `filter_prefix = "year=2024/"`, OpenTofu's plan after a successful apply had a change. `summer%20trip/` read back as `summer+trip/`. Amazon S3 was not run for comparison.

**Cause.** `parseNotificationFilter` stores only the decoded value, and `addFilterRule` encodes it again.

**Fix.** From cluster version 5, a rule also keeps the stated value if that differs from the encoded one. A rule that was stored earlier reads back encoded until it is put again.
