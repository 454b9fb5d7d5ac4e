# 23.3: a user who may only upload could tag, publish and read its uploads

- Class: SECURITY
- State: fixed
- Found by: a review of access control
- Test: `TestProtocol/UploadGrantsNothing` (test/protocol)
- Cost: in a bucket without ownership controls, uploaders lose control of their objects, also of existing ones

The uploader owned its object, and an owner has `FULL_CONTROL`, even after the policy that allowed the upload is deleted.

| Default without ownership controls | Verdict |
|---|---|
| `BucketOwnerEnforced` | Disables object ACLs, which applications use to share photos |
| The uploader owns an object only if an ACL allowed the upload | Needs a stored flag, and leaves existing objects exposed |
| The bucket's owner owns every object, and ACLs stay enabled | Chosen |

`GetEffectiveOwner` decides on each request, so the rule covers existing objects. Records still name their writer, and `ObjectWriter` restores the old rule for all of them.

Its case passes on real processes.
