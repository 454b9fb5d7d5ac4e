# access7-03: unknown tags in an access ceiling refuse readers whom every version permits

- Class: WRONG
- State: open
- Found by: an independent test, with readers on both clusters of real processes
- Test: `TestCeilingOfAVersionThatArrivesWithATagEditIgnoresADenyStatementThatNoVersionMatches` (test/keysearch)
- Cost: none
- Known issue: In a versioned bucket whose policy tests `s3:ExistingObjectTag`, a key whose tags are edited while it changes faster than its body ships can give 403, also to the bucket's owner, until that body arrives. This affects the standby, and the new primary after a failover. Setting the tags again on the primary ends it there.

Keys of 1.1 MB were overwritten about twice a second under a policy that denied the tag `quarantine=true`, which no version had. The primary refused no read, and neither cluster did for the unversioned keys.

| Versioned key | Link | Refused reads of the owner on the standby |
|---|---|---|
| A tag edit after each upload | 40 ms | 2 of 101 |
| Another `revision` tag in each upload | 40 ms, overloaded | 64 of 89 |
| The same tags in each upload | Either | 0 |

**Cause.** An [access ceiling](access-ceiling.md) had unknown tags in two cases: from the ninth distinct limit on, and if the shown version arrives together with a tag edit, which may follow its replacement.
Unknown tags match every Deny statement and no Allow statement. The same holds for the grants of a version that arrives with an ACL edit: it has none.

**The first case is fixed.** An intersection keeps the tags on which all its tag sets agree, and lists the other names as unknown, up to 32. A condition on any other name has the same result for each set,
so access still only shrinks. Names are compared without case, because a policy counts a variant against the user. A condition on a name that does differ still refuses, even if no version has its value.
The tests are `TestCeilingIgnoresADenyStatementThatNoVersionMatches` and `TestCeilingKeepsADenyStatementThatAnIntersectedLimitMatches`. The table was not measured again.

**Why the second is open.** The edit has overwritten the tags that the version had while it was current, on the sender too, so no name is known to be unchanged. They may have included the denied tag.
If the edit preceded the replacement, its tags are the right ones, but the receiver knows only the sender's current version, and not the first replacement. A fix needs the sender to name that for each version,
and would still leave the edit of a noncurrent version.
