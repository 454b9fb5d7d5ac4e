# operators-05: multipart uploads exceeded a quota without bound

- Class: PROMISE
- State: fixed
- Found by: a review of the quotas
- Test: `TestQuotaCountsOpenUploadsAndTheirParts` (test/operation)

A quota counted only completed objects, and never refuses a completion. A user below the limit could open any number of uploads, fill them with parts, and then complete them all.
The measurement now adds each open upload as one object with the size of its parts. At the limit on objects, parts are still accepted, because their upload has already been counted.
