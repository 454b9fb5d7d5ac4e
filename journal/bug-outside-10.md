# outside-10: an `ObjectCreated:Copy` event repeats the sequencer of the upload

- Class: WRONG
- State: open
- Found by: an independent test
- Test: `TestNotificationOfASelfCopyHasAGreaterSequencer` (test/scenario)
- Cost: none
- Known issue: The `ObjectCreated:Copy` event of a self-copy that edits in place has the same `sequencer` as the object's upload. A consumer that discards events with an equal sequencer misses the change of metadata.

In an unversioned bucket, an object was uploaded and then copied onto itself with new metadata. Both events had the same sequencer. In Amazon's format the later one is greater.

**Cause.** A header edit is reported as `ObjectCreated:Copy` with the feed's sequencer, which derives from the version of the content alone.

No fix was attempted.
