# ci-7: a planted missed revocation is not always reported with the expected message

- Class: PROMISE
- State: fixed
- Found by: repeated runs of the planted defects
- Test: `TestSimulationCatchesDefectsOfVersioning` (test/defects)
- Cost: none

In 2 of 21 runs the checker caught the defect without the expected message, which needed a read at the right moment. The test now expects the message about the ACL, and a fixed history of the key search checks that the version is private.
