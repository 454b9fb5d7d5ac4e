# access7-03: unknown tags in an access ceiling refuse readers whom every version permits

- Class: WRONG
- State: fixed
- Found by: an independent test, with readers on both clusters of real processes
- Test: `TestCeilingOfAVersionThatArrivesWithATagEditIgnoresADenyStatementThatNoVersionMatches`, `TestCeilingKeepsADenyStatementThatAnOverwrittenTagMatches` (test/keysearch)
- Cost: a tag edit by version ID reads the current version, and that of a noncurrent version stores the names that it changes

Keys of 1.1 MB were overwritten about twice a second under a policy that denied the tag `quarantine=true`, which no version had. The primary refused no read, and neither cluster did for the unversioned keys.

| Versioned key | Link | Refused reads of the owner on the standby |
|---|---|---|
| A tag edit after each upload | 40 ms | 2 of 101 |
| Another `revision` tag in each upload | 40 ms, overloaded | 64 of 89 |
| The same tags in each upload | Either | 0 |

**Cause.** An [access ceiling](access-ceiling.md) had unknown tags in two cases: from the ninth distinct limit on, and if the shown version arrives together with a tag edit, which may follow its replacement.
Unknown tags match every Deny statement and no Allow statement.

**The first case.** An intersection keeps the tags on which all its tag sets agree, and lists the other names as unknown, up to 32. A condition on any other name has the same result for each set,
so access still only shrinks. Names are compared without case, because a policy counts a variant against the user. A condition on a name that does differ still refuses, even if no version has its value.
The tests are `TestCeilingIgnoresADenyStatementThatNoVersionMatches` and `TestCeilingKeepsADenyStatementThatAnIntersectedLimitMatches`. The table was not measured again.

**The second case.** The receiver cannot tell whether the edit preceded the replacement, because the first replacement may have been removed or overwritten since. The writer can.
An edit of a noncurrent version now stores the names of the tags that it changes in `Tags.ChangedNames`, and only those are unknown. An edit of the current version stores none, so its tags count as they are.
All tags remain unknown if the edited version had not arrived at the writer, or if a key edit supplies them.

**Limit.** Grants have no such record. A version that arrives together with an ACL edit permits only its owner until the later body arrives, as the manual says.
