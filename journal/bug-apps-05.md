# apps-05: a ranged part copy answers 412 although its date holds

- Class: WRONG
- State: fixed
- Found by: an independent test with applications
- Test: `TestPartCopyAcceptsADateThatHolds`, `TestCompletionRefusesPartsOfTwoContentsUnderOneDate` (test/simulation)
- Cost: during a drain, a date after the source's own still gets 412 if an unshipped upload may have it

To keep a multipart copy from joining two contents, UploadPartCopy refused every date that could not give a 206. In a versioned bucket that is any date but the object's own.

The part now records its source, from cluster version 3, and the completion refuses parts that name one source and date and have different contents.
The copy itself refuses only a later date that an undrained epoch may have issued.
