# import9-03: HeadBucket depended on the source of an import

- Class: PROMISE
- State: fixed
- Found by: importing from MinIO on separate processes
- Test: `TestRequestsThatCannotImportTheirKey` (test/migration)

While the source was down, HeadBucket, GetBucketLocation and GetBucketVersioning got 503, and so would the uploads of any client that sends one of them first.
`ConfirmBucket` validates the catalog by reading an arbitrary key, and that read asked the source for it. It now reads only the record.
