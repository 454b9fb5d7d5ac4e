# feed8-02: a user who may list only the top level of a bucket reads every key from its feed

- Class: SECURITY
- State: fixed
- Found by: trying the feed under the usual policy for home directories, on real processes
- Test: `TestFeedRefusesTheLimitsOfAListing` (test/simulation)

A policy allowed `s3:ListBucket` if `s3:prefix` was empty and `s3:delimiter` was `/`. `GET /BUCKET?changes&prefix=&delimiter=/` then returned the name, size and ETag of every key, also as an inventory.

**Cause.** A policy's conditions read the request's query, and the feed ignored `delimiter` and `max-keys`.

**Fix.** The feed refuses both with 400. It applies `prefix`, the only other parameter that a condition can name.
