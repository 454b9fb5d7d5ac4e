# Where clients and Amazon's documents differ

| Case | Evidence | Decision |
|---|---|---|
| Whitespace in signed headers | botocore collapses Unicode spaces such as U+202F. rclone's SDK collapses only ASCII spaces | No one rule verifies both, so a failed signature is tried under the others. The common case still hashes once |
| A checksum in a presigned URL | The JavaScript SDK signs that of an empty body. Reports on whether Amazon checks it disagree | Ignore exactly that value. Ignoring all would drop a checksum that an application chose |
| A condition on CreateMultipartUpload | minio-go sends it there and not with the completion | 501. Checking it at the start would look atomic and not be |
| Creating one's own bucket again | Amazon documents 200 in `us-east-1`, and that it resets the ACL | 200 if the ACL is the same, otherwise 409, so that a client that creates its bucket before each upload removes no grant |
| `Prefix` in ListObjects with `encoding-type=url` | boto3 shows it encoded, which looked like our fault. botocore's source quotes Amazon's documentation, which lists `Prefix` as encoded, but does not decode it | Unchanged |
