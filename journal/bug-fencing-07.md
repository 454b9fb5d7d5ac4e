# fencing-07: ListParts on the old primary goes backwards

- Class: WRONG
- State: open
- Found by: an independent test of failovers
- Test: none yet
- Cost: none
- Known issue: Just after a switchover, ListParts on the old primary can list a part and then omit it until it has shipped.

`handleReadUpload` does not use `replyOnceShipped`. A fix must spare the reads of forwarded completions, which would otherwise wait for the link. No fix has been tried, for lack of time.
