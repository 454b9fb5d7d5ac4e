# retention-05: a revoked video becomes public on the standby

- Class: WRONG
- State: open
- Found by: an independent test of failovers
- Test: none yet
- Cost: none
- Known issue: If a large object is made private and then overwritten while it ships, the standby can serve it with its old permissions until the overwrite arrives.

Once the content has been overwritten, `offerLatestMetadata` publishes the record as it was first read. No fix has been tried, for lack of time.
