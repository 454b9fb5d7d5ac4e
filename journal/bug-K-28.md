# K-28: a read of an unknown subresource is answered as GetObject or ListObjects

- Class: WRONG
- State: fixed
- Found by: a review of the fix for [unknown-subresource](bug-unknown-subresource.md)
- Test: `TestReadOfAnUnknownSubresourceIsRefused` (test/simulation), `TestOperationThatIsNewerThanTheModelIsRefusedByItsSubresource` (internal/s3)
- Cost: none

`GET /BUCKET/KEY?futureSubresource` returns the object's body. No operation of the current S3 model is affected.

**Cause.** A read ignores unknown query parameters, because web pages add their own, such as `?v=2` and `?download`. Only the generated list of subresources selects another operation.

**Fix.** A read gets 501 if it has an unknown parameter without a value and the header `amz-sdk-invocation-id`, which the AWS SDKs and the AWS CLI send. A browser does not, and neither does a proxy that signs its request.

**Rejected.** Refusing such a parameter in every request that is signed by a header: a CDN signs the requests that it forwards, with the page's `?download`.

**Limit.** Without that header or `x-id`, the request for a future operation is byte for byte that of a page with a parameter of the same name, so no rule can refuse one and serve the other.
The same holds for a new subresource with a value, which looks like `?v=2`.
