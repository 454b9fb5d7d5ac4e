# sdk-04: the changelog omitted two breaking changes and overstated a fix

- Class: PROMISE
- State: fixed
- Found by: an independent test of the SDKs
- Test: none: only CHANGELOG.md changed
- Cost: none

It lacked the refusals of a policy that names a recreated user and of an ambiguous Signature Version 2 request. It also claimed a 412 for every multipart copy under a shared date, which [apps-05](bug-apps-05.md) had narrowed. It now agrees with docs/.
