# lifecycle-05: a repeated completion checked neither user nor checksum

- Class: WRONG
- State: fixed
- Found by: an independent test of lifecycle rules and uploads
- Test: `TestProtocol/RepeatedCompletionIsVerified` (test/protocol)
- Cost: none

`findCompletion` compared only the upload's ID and the ETag. It now compares the part numbers, and runs the checks of size and checksums on the stored parts.
The user is checked before any part, so the error no longer confirms a guessed MD5 of an open upload.

Where ownership controls gave the object to the bucket's owner, its record does not name the initiator. Any user who may upload that key and knows every part's MD5 can still repeat that completion, which changes nothing.

Its case passes on real processes.
