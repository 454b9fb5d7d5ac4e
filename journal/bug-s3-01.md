# s3-01: a concurrent bucket change reverts a revocation

- Class: SECURITY
- State: open
- Found by: a review of the access fixes
- Test: none yet
- Cost: none
- Known issue: A bucket change that was authorized just before the owner revoked that right can commit after the revocation, and so undo it.

The handler authorizes once, and the submission is repeated from a newer origin without a new check. It showed in 19 of 20 rounds, and in 10 of 20 at 0cf10cc, so the fix of late-policy widened it. The origin must be the authorized revision.
