# search-null-grant: a deep key search reported a public version that no reader could get

- Class: PROMISE
- State: not a bug
- Found by: a sampled key search with seven writes
- Test: `TestReplay` (test/keysearch), with the history below
- Cost: none

`enable put-private suspend put-public | copy-public to-standby@1 put-deferred-private strict-set-private failover set-private@1 strict-set-private strict-set-public put-deferred-private` violates the search's property `privacy`.

**Cause.** During the drain the standby holds its own upload with the public ACL of the later edit, while the body of the last upload is on its way. A single store passes through that state too, between the last two writes.
The property allows only the states at which a cluster read its backlog, and compares stored ACLs. The property `access`, which compares what a request is permitted, holds: the access ceiling refuses the anonymous read at every step.

The property stays as strict as it is, because the default search does not reach this history.
