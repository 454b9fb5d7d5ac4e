# runbook-11: a certificate of the old authority suppresses the expiry warning of the valid one

- Class: PROMISE
- State: open
- Found by: an independent test
- Test: `TestCertificateOfTheOldAuthorityDoesNotSuppressAnExpiryWarning` (test/operation)
- Cost: none
- Known issue: After a rotation of the authority, `status` does not warn of an operator's expiring certificate if that operator's certificate of the old authority would have expired later. Revoke the old certificate.

An operator had a certificate for a year, and got one for 21 days and 10 s during a rotation. After `finish`, `OperatorCertificateExpiring` was not raised.

**Cause.** `listLatestCertificates` takes the unrevoked certificate of each name that expires last. A registration does not record its issuer, and `finish` changes only local files.

No fix was attempted.
