# tenants-02: a Version 2 link also reads the change feed and changes the bucket's encryption

- Class: SECURITY
- State: fixed
- Found by: an independent test of 5a4f9e05
- Test: `TestProtocol/LinksSelectNoOtherOperation` (test/protocol)
- Cost: `?changes` and `?encryption` need Signature Version 4

The holder of a listing link appended `&changes` and read the feed. A CreateBucket link with `&encryption` removed a block of SSE-C.

**Cause.** Version 2 refused a fixed list of unsigned subresources, and two later operations were not added to it.

**Fix.** The list is gone. Under Version 2 an operation is served only if its subresource is signed, so a future one is refused by default. ListObjectsV2 shows what ListObjects does, and
GetObjectAttributes is selected by its signed header. The test adds the query of every operation to a link of each version.

**Independent test.** The original case passes on separate processes, and no escaped or combined subresource selected another operation.
