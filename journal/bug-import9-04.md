# import9-04: a key that MinIO cannot store got 503 throughout an import

- Class: PROMISE
- State: fixed
- Found by: importing from MinIO on separate processes
- Test: `TestRequestsThatCannotImportTheirKey` (test/migration)

A read or a conditional upload of `a//b` or `../a` got 503 until the import was closed. MinIO refuses such a name as the prefix of a listing, and the refusal counted as a failure.
Its two error codes for invalid names now mean that the source lacks the key.
