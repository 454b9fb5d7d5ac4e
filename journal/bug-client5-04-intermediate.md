# client5-04-intermediate: an intermediate current version shows an edit from after its replacement

- Class: SECURITY
- State: open
- Found by: the fix of client5-04
- Test: `TestIntermediateVersionLacksGrantFromAfterItsReplacement` (internal/tools/keysearch)
- Cost: none
- Known issue: If a version is uploaded, replaced, and then tagged or granted by its ID while an earlier backlog ships, the other cluster can show it as current with that edit until the replacement arrives.

The unit of an upload that follows the end of the backlog omits later versions, or a key that changes faster than it ships would never ship. It carries the upload's latest tags and ACL.
The peer does not see the replacement, so the rule of [client5-04](bug-client5-04.md) does not apply, whether the version arrives with the edit or before it.
A failover in that interval keeps the state until the old primary returns. A policy that allows `s3:GetObject` by a tag, but not `s3:GetObjectVersion`, then serves a version that the old primary never served.

No fix was attempted. The sender no longer has the earlier tags and ACL. If the version waited for its replacement, a key whose every version is edited after its replacement would never ship.
A version that the peer already has could wait, but the sender does not know which those are when it reads a unit.

The code leaves two further cases, which were not run. The rule covers only the version that is current at the merge, so not one that the new primary later uncovers or has copied onto itself.
It also needs the missing version to be in the unit, and so misses one beneath 32 removed versions.
