# lifecycle-05: a repeated completion checked neither user nor checksum

- Class: WRONG
- State: fixed
- Found by: an independent test of lifecycle rules and uploads
- Test: `TestProtocol/RepeatedCompletionIsVerified`, `TestProtocol/OnlyInitiatorRepeatsCompletion` (test/protocol)
- Cost: none

`findCompletion` compared only the upload's ID and the ETag. It now compares the part numbers, and runs the checks of size and checksums on the stored parts.
The user is checked before any part, so the error no longer confirms a guessed MD5 of an open upload.

The record of an object that belongs to the bucket's owner does not name the initiator, so an upload ID now holds a digest of it. An upload that 1.1.0 started has none, and any user who may upload its key and knows every part's MD5 can repeat its completion, which changes nothing.

Its case passes on real processes.
