# guards-04: the holder of a Version 2 link to one version could read the current one

- Class: SECURITY
- State: fixed
- Found by: an independent test of access control
- Test: `TestFieldsOfVersion2CannotBeJoined` (internal/s3/auth)
- Cost: Version 2 cannot sign a value that holds `&` and the name of a subresource

Version 2 joins decoded parameters with `&` and `=`, so moving `&versionId=V` into the previous value kept the signature and removed the parameter.

`checkSeparatorsV2` refuses a value that holds the separator and a subresource's name, and a name that holds a separator. The same trick worked on `x-amz-*`
parameters, which are signed as lines, so a line break in one is refused too.

Its case passes on real processes.
