# Bucket policies

**Problem.** ACLs cannot give a service read access to a whole bucket, or forbid a delete. Authorization was also spread over five
functions, three of which let the bucket's owner skip a check. A `Deny` must bind the owner too.

**Decision.** `isAllowed` in package `s3` decides every access, and a write repeats its accesses before it commits if the bucket has changed.
A policy is parsed when its catalog row is decoded, so no node can hold half of one. Principals are bound to user IDs when the policy is set.

A condition has three values. One that cannot be known counts against the user. That replaced a planned "does this policy read tags?" query:
an edit first asks without the record, and reads and pulls it only if that fails. The same rule covers an unknown source address and the
version IDs under a purge. Dispatch uses the opposite rule to refuse early what no body or record could permit.

| Source addresses | Verdict |
|---|---|
| The peer's address | Wrong behind HAProxy: an `Allow` for the private network would admit everyone |
| Always the last `X-Forwarded-For` entry | A client that reaches a node directly could choose its address |
| A shared secret in a header | Needs no setting, but puts a secret in `haproxy.cfg` and on plain HTTP, and serves no other load balancer |
| `s3.trusted_proxies`, and refusal of the condition without it | Chosen. `init` cannot know the load balancers' addresses, so it has no default. |

**What failed.**

- The first version treated the existing tags of a new object as unknown. A `Deny` of tag edits on locked objects then refused every
  upload with tags. A protocol test caught it.
- Adding the new subresources to Signature Version 2 was dropped, because s3cmd does not sign them. Accepting them unsigned would let the
  holder of a presigned bucket request append one, so they get 501 under that signature, as before.

**Cost.** On a busy 32-vCPU machine, in three runs each: authorizing an upload without a policy takes 28 to 34 ns and allocates nothing, and
evaluating one statement with a tag condition takes 152 to 167 ns (`go test -bench 'Authorization|EvaluateRequest' ./internal/s3 ./internal/policy`).
Wildcard matching is at worst the product of the lengths of pattern and text, and only the 20 KiB limit bounds it.

**Wildcards.** Backtracking to the last `*` took the product of the pattern's and the key's lengths, for each key of a DeleteObjects. Each segment
between two stars now takes its leftmost match: by substring search, or by shift-and if it has a `?`. In `BenchmarkNearMatch`, a 513-byte segment
against a 1,024-byte key takes 24 ns as a suffix, 2.3 µs as a literal and 42 µs with 256 question marks, on a busy machine.
