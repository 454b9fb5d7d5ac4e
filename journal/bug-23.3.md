# 23.3: a user who may only upload could tag, publish and read its uploads

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/UploadGrantsNothing` (test/protocol)
- Cost: in a bucket without ownership controls, uploaders without `WRITE` in its ACL lose control of their objects, also of existing ones

The uploader owned its object, and an owner has `FULL_CONTROL`, even after the policy that allowed the upload is deleted.

| Default without ownership controls | Verdict |
|---|---|
| `BucketOwnerEnforced` | Disables object ACLs, which applications use to share photos |
| The bucket's owner owns every object, and ACLs stay enabled | Broke users with ACL grants ([s3-05](bug-s3-05.md)) |
| The uploader owns an object only if the bucket's ACL gives it `WRITE` | Chosen |

`GetEffectiveOwner` also decides on each request, so the rule covers the objects of 1.1.0. `ObjectWriter` returns those to their uploaders.

Its case passes on real processes.
