# drain-06: a drain of many large objects on a slow link never ends

- Class: HANG
- State: fixed
- Found by: an independent test of the drain
- Test: `TestWaitingTransfersRenewTheirStagedBlobs` (internal/replication)
- Cost: one small request per shard every 2 s while chunks ship

Up to 512 objects shipped one chunk each in turn, and the receiver dropped each as idle before the next arrived. The sender now renews its staged blobs, and ships only as many objects at once as fill its window.
The bound alone would only lower the link rate at which the drain stalls. In the original case, 40 of 40 objects now arrive in 102 s; 2 had arrived after 228 s.
