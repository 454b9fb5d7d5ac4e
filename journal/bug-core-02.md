# core-02: ListMultipartUploads loops on one key

- Class: HANG
- State: open
- Found by: an independent test of the core
- Test: none yet
- Cost: none
- Known issue: ListMultipartUploads never answers if one key has over 4,096 uncollected ended uploads with open ones between them, as it can while the standby is down.

`Router.List` resumes at the key without the upload ID, so each round stops at the same tombstone.
