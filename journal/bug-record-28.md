# record-28: uploads that 1.0.0 opened were missing on the new primary

- Class: PROMISE
- State: fixed
- Found by: a review of the project's records
- Test: `TestDataOfFirstReleaseOpensInPlace` (test/upgrade)
- Cost: the parts of such an upload cross the link one chunk at a time, from cluster version 3

An upload of release 1.0.0 has no versions. Only a primary converted it to records, so one on the standby gave `NoSuchUpload` on the primary although its epoch had drained.

The standby now stages its parts on the primary, which writes the upload under its own versions (`AdoptUpload`). The standby removes its rows once those records have replicated back.
`verify` fails until then; see [operator-10](bug-operator-10.md).
