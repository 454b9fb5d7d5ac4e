# operator-04: no empty node can join once the initial nodes are replaced

- Class: HANG
- State: fixed
- Found by: an independent test of the operator's tools
- Test: `TestEmptyNodeGetsTheConfigurationFromAnAddedNode` (internal/control/coordinator)
- Cost: none

An empty node knew only the initial nodes. Until it has learned a configuration, it now also asks the added nodes of its file.
