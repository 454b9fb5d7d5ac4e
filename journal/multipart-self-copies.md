# A multipart copy of a whole key is a self-copy

**Problem.** aws-cli and boto3 from 8 MiB, mc above 64 MiB and rclone above its copy cutoff edit a header by copying the key onto itself in parts.
The completion was an upload of the new epoch, so it superseded an unshipped upload or delete in 24 of 24 cases ([client6-02](bug-client6-02.md)).

| Option | Result |
|---|---|
| Give the completed upload `Content.Source` | Failed earlier. The upload stayed open in a versioned bucket, and an unversioned key has no position beneath an unshipped change |
| Refuse the completion while the key is unsettled | Not built: it blocks an ordinary header edit for a whole outage |
| Run CopyObject's path, then abort the upload | Chosen. No self-copy becomes a multipart version, so no merge rule changes |

**Decision.** Each part that is copied from its own key records its source, also in normal operation, because a failover can fall between the parts and the completion.
If the parts are contiguous from offset zero and one was copied from the current version, the completion reads the key:

| The key | The completion |
|---|---|
| Has another content, and a part was copied while it was unsettled | 412. That also prevents an object whose first parts have the old bytes and whose last ones have the drained bytes |
| Is settled, or is longer than the parts | An ordinary upload |
| Is unsettled, and the parts are all of it | A self-copy |

**Details that were not obvious.**

- The completion lacks the headers that a bucket policy tests, such as `x-amz-acl`. Authorizing the new object again would deny it, so the creation's decision stands.
- The bucket's owner may complete another user's upload. As a self-copy, that user's ACL would reach unseen content on the owner's authority, so it gets 503.
- An upload has no tagging directive. Restated tags therefore count as copied, or every such edit would supersede an unshipped tag edit.
- A failed abort does not fail the request. The edit is durable by then, and the upload expires.

**Cost.** One more read for such a completion, and one for a part that names a version. In a versioned bucket the bytes are copied a second time, in one request, hence the limit of 5 GiB.

**Measured.** aws-cli, boto3, mc and rclone each edited an object above an unshipped upload and above an unshipped delete, in an unversioned and a versioned bucket. All 16 unshipped changes survived, and every client accepted the other ETag.
