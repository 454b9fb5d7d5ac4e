# lead4-delete-conditions: DeleteObjects answers 400 to a condition on the size or the date

- Class: PROMISE
- State: fixed
- Found by: a review of the S3 conditions
- Test: `TestProtocol/NoConditionIsIgnored` (test/protocol)
- Cost: none

A `<Size>` or `<LastModifiedTime>` in an `<Object>` gave `400 MalformedXML`, although the document is valid and the manual promises 501 for what is not implemented. Nothing was deleted.

The schema lacked both elements. They now get `501 NotImplemented`, and the request still deletes nothing. Amazon S3 supports them only in directory buckets.
