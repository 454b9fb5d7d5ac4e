# recovery11-03: `restore` publishes an object under a policy with a condition on the client

- Class: SECURITY
- State: fixed
- Found by: an independent test of the fix of [runbook-03](bug-runbook-03.md)
- Test: `TestRestoreRefusesANameThatIsPublicForSomeClients` (test/simulation)
- Cost: under a public policy, `restore` also refuses a new name that anonymous users may read only from some addresses or with some headers

A policy opened `public/*` to everyone, with a `Deny` for one address range, or with a condition on `aws:Referer`. `restore` wrote `private/doc` under that prefix and reported a private object.
An anonymous read returned it. It is no regression.

**Cause.** The check of the new name evaluated one request without an address or headers. An unknown address matches every `Deny`, and an absent header fails an `Allow` that requires it.

**Fix.** The check compares both names a second time, with the conditions on the address, the transport and the headers resolved in the client's favor.

**Limits.** It does not compare two names that are both public under different conditions, nor foresee a condition on the time.
