# connectors-13: the thumbnails example keeps an image that is deleted during its recovery

- Class: WRONG
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: none in the repository; `TestThumbnailServiceIsRightAfterAFailback` (test/scenario) runs the changed path, and the original case passes
- Cost: none

**Cause.** The example checked its existing thumbnails before it had a cursor, so a delete between the two was in neither the inventory nor the feed.

**Fix.** It checks them at `inventory-end`.

**Independent test.** The original case passes.
