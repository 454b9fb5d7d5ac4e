# K-27: `verify --quick` ignores open uploads

- Class: WRONG
- State: fixed
- Found by: a review of the manual
- Test: `TestQuickVerifyComparesOpenUploads` (internal/admin)
- Cost: the command reads the records of open uploads and their parts

The command reported that the clusters agree although one had lost an open upload or a part.

**Cause.** A shard's digest covers only objects and versions.

**Fix.** When the digests agree, the command scans the two namespaces of uploads and parts, as a full `verify` does.

**Limits.** The digest still omits dates, owners and other checksums. Adding them would hash more bytes in every write, and convert every shard. No digest that is updated at writes can show a row that changes on the disk later; that takes a full `verify`.
