# K-28: a read of an unknown subresource is answered as GetObject or ListObjects

- Class: WRONG
- State: open
- Found by: a review of the fix for [unknown-subresource](bug-unknown-subresource.md)
- Test: `TestReadOfAnUnknownSubresourceIsRefused` (test/simulation)
- Cost: none
- Known issue: A read operation that Amazon S3 adds later, with a new subresource and no `x-id` parameter, is answered as GetObject or ListObjects instead of with 501.

`GET /BUCKET/KEY?futureSubresource` returns the object's body. No operation of the current S3 model is affected.

**Cause.** A read ignores unknown query parameters, because web pages add their own, such as `?v=2` and `?download`. Only the generated list of subresources selects another operation.

No fix was attempted.
