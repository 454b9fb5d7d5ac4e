# connectors-12: an import drops the uploader's grant

- Class: PROMISE
- State: fixed
- Found by: independent test of the connectors
- Test: `TestUploadersGrantIsKeptOrReported` (internal/importer)

A user had uploaded into another owner's bucket. After the import she got 403 for her objects, although `--grantee` mapped her. `readGrants` skipped every grant to a version's owner.

**Fix.** That grant is skipped only for the owner of the source's bucket, or a user who is mapped to the owner here. Another uploader is a grantee like any other, so the key fails unless that user is mapped.

**Cost.** One GetBucketAcl per node, and a `--grantee` for each uploader.

**Open.** If the source refuses GetBucketAcl, an unmapped uploader is still taken for the bucket's owner. Failing instead would fail every key for a source key with the permissions that earlier releases documented.

**Independent test.** The original case passes on real processes, and a review of the change found no other way to cause it.
