# The tags of a restored object

A retained or held copy can lack the last edit of its tags, and nothing records that it does. Three bugs published a restored object that way:
[access8-01](bug-access8-01.md), [runbook-03](bug-runbook-03.md) and [runbook-04](bug-runbook-04.md).

| Option | Result |
|---|---|
| An empty alternative tag set | It satisfies `StringNotEquals`, `Null` and the `IfExists` forms, and escapes a `Deny` for a tag |
| Refuse by the form of the policy, unless `--accept-tags` | The flag publishes the object all the same, and so does a policy that is set after the restore |
| Drop the tags | It loses data, and is the empty set again |
| Treat the tags as unknown for everyone | A `Deny` for a tag on `PutObjectTagging` would keep even the owner from ending that state |
| Treat them as unknown for everyone but the bucket's owner | Chosen. The owner can replace the policy anyway |

The evaluator already resolves an unknown tag against the user, for access limits. The mark is an alternative tag set with the empty name, which no request can state.
It needs no new field, so every path that carries alternatives carries it: replication, copies, self-copies, multipart uploads and access limits. An edit of the tags removes it.

`--accept-tags` remains only for an unfinished upgrade, in which a node of 1.3.0 would take the mark for an ordinary tag set.
