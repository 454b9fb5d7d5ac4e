# outside-10: an `ObjectCreated:Copy` event repeats the sequencer of the upload

- Class: WRONG
- State: fixed
- Found by: an independent test
- Test: `TestNotificationOfASelfCopyHasAGreaterSequencer` (test/scenario), `TestSequencerOfAHeaderEditLiesBetweenThoseOfTwoContents` (internal/feed/notify)
- Cost: none

In an unversioned bucket, an object was uploaded and then copied onto itself with new metadata. Both events had the same sequencer. In Amazon's format the later one is greater.

**Cause.** A header edit is reported as `ObjectCreated:Copy` with the feed's sequencer, which derives from the version of the content alone.

**Fix.** In a notification, the second half of the sequencer is the version of the headers if that follows the content's. The feed's own field is unchanged.

**Rejected.** Appending the version of the headers. During an upgrade, a consumer would compare sequencers of two widths, and one that pads the shorter on the left would discard an old node's later events.
