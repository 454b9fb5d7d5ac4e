# K-24: after the old primary has returned, a listing gives the old size of a key whose read gives the new bytes

- Class: WRONG
- State: open
- Found by: a review of [client6-05](bug-client6-05.md)
- Test: `TestListingAgreesWithAReadAfterTheOldPrimaryHasReturned` (test/simulation)
- Known issue: In an available bucket, a listing during a drain can give the old size of a key whose GET gives the new bytes, even after the old primary has returned. Make the bucket strict, or wait for the drain.

**Cause.** A GET pulls its key, and a listing does not.

**Not built.** A pull for the range of a page. The backlog is ordered by time, so every shard of the old primary would scan that range of its records for each listing, across the link and beside the drain.
The listing would then wait for up to 1,000 bodies. One that is too large to pull can still arrive between the listing and the GET.
