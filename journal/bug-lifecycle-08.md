# lifecycle-08: the endpoint of dev up repeated a delete whose outcome was unknown

- Class: WRONG
- State: fixed
- Found by: an independent test of lifecycle rules
- Test: `TestIdempotencyKeyDoesNotRepeatADelete` (internal/tools/devcluster)
- Cost: none

Keys got two delete markers, because net/http repeats a request with `Idempotency-Key` after a broken connection. A signature may cover the header, so the endpoint forwards it in lower case, which net/http does not look up.
