# outside-06-unlisted: an import does not copy a key that MinIO never lists

- Class: LOSS
- State: open
- Found by: the remainder of [outside-06](bug-outside-06.md)
- Test: `TestComparisonFindsAKeyThatNoListingHas` (internal/importer, expected failure)
- Known issue: An import does not copy a key that MinIO serves but does not list, such as `a/b` beside `a`. Read it before `import close`.

**No fix exists over the S3 API.** A bucket with such a key and one without it give the same answer to every request that does not name the key, and its name can be any of up to 1,024 bytes.
