# connectors-02: DeleteBucket discards undelivered notifications

- Class: PROMISE
- State: open
- Found by: an independent test
- Test: `TestPendingNotificationSurvivesTheDeletionOfItsBucket` (test/scenario)
- Cost: none
- Known issue: DeleteBucket discards the notifications that a slow or unavailable target has not yet received, and sends no `epochstore:Reconcile`. Wait until `status` shows no lag for the bucket before you delete it.

A webhook answered 503 while 300 objects and then their bucket were deleted. It received none of the `ObjectRemoved` events, and `status` showed no problem. A webhook that only needed 0.5 s per request lacked 41 to 69 of them.

**Cause.** Subscriptions exist only for buckets in the catalog. `hasFeedEnded` stops the feed of a deleted bucket, and its pages are trimmed whatever the delivery positions are.

No fix was attempted.
