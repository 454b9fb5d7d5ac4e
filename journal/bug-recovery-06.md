# recovery-06: a witness that leads and is cut off from the primary stops all writes

- Class: HANG
- State: fixed
- Found by: an independent test of recovery
- Test: `TestWitnessThatIsCutOffFromThePrimaryGivesUpTheLeadership` (internal/control/coordinator)
- Cost: one more change of the control leader if the witness wins the election after the loss of the primary

Every write got 503, because the witness kept its quorum through the standby and offered the leadership only to a node that it could not reach.

It now hands over to any voter that has caught up if it reaches none in the primary. It does not always hand over, because with the link between the clusters cut, only the witness may reach a quorum. In the case 88 of 88 writes succeed.
