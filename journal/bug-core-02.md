# core-02: ListMultipartUploads looped on one key

- Class: HANG
- State: fixed
- Found by: an independent test of the core
- Test: `TestUploadListingContinuesWithinOneKey` (internal/gateway)
- Cost: none

The request never answered if one key had over 4,096 uncollected ended uploads with open ones between them, as it can while the standby is down.

A round of a listing stops after that many deleted records. `Router.List` resumed at the key without the upload ID, so each round stopped at the same tombstone.

The next round now starts after that upload, and the cursor seeks to it. A listing of versions never stops within a key. The original script was not kept, so no case on real processes was rerun.
