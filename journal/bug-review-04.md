# review-04: a completion that echoed 10,000 listed parts was refused

- Class: WRONG
- State: fixed
- Found by: a review of the code
- Test: `TestCompletionMayEchoEveryListedPart` (internal/s3)
- Cost: an XML document may have 60,001 elements instead of 50,000

A completion of 10,000 parts with the elements of ListParts got `400 MalformedXML`, because the parser allowed 50,000 elements.

The limit is now that of the largest completion: each part with its number, date, ETag, size and checksum.

Its case passes: the document parses.
