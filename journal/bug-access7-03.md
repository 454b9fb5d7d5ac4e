# access7-03: unknown tags in an access ceiling refuse readers whom every version permits

- Class: WRONG
- State: open
- Found by: an independent test, with readers on both clusters of real processes
- Test: `TestCeilingIgnoresADenyStatementThatNoVersionMatches` (test/keysearch)
- Cost: none
- Known issue: In a bucket whose policy tests `s3:ExistingObjectTag`, a key whose tags change faster than its body ships can give 403, also to the bucket's owner, until that body arrives. This affects the standby, and the new primary after a failover. Setting the tags again on the primary ends it there.

Keys of 1.1 MB were overwritten about twice a second under a policy that denied the tag `quarantine=true`, which no version had. The primary refused no read, and neither cluster did for the unversioned keys.

| Versioned key | Link | Refused reads of the owner on the standby |
|---|---|---|
| A tag edit after each upload | 40 ms | 2 of 101 |
| Another `revision` tag in each upload | 40 ms, overloaded | 64 of 89 |
| The same tags in each upload | Either | 0 |

**Cause.** An [access ceiling](access-ceiling.md) has unknown tags in two cases: from the ninth distinct limit on, and if the shown version arrives together with a tag edit, which may follow its replacement.
Unknown tags match every Deny statement and no Allow statement. The same holds for the grants of a version that arrives with an ACL edit: it has none.

**Why it is open.** The refusal is safe, and the design accepts it. Keeping the tags on which all limits agree needs unknown values per tag name in the policy's evaluation.
The second case needs the sender to name the first replacement of each version, and not only the current one.
