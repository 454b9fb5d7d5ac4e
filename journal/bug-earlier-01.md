# earlier-01: large tags fill a disk until its node stops

- Class: CRASH
- State: fixed
- Found by: a review of the unreleased work that followed 0cf10cc
- Test: `TestAdmittedWritesLeaveRoomForTheirFlush` (internal/storage/rowstore)
- Cost: a nearly full disk refuses writes earlier, by the size of the unflushed rows

Tags are stored in the log and again in the index, but the levels of a full disk ignored the rows that awaited a flush. Only that flush releases the log's segments, so
if it did not fit, the node stayed full and stopped at the next control configuration. In the test, uploads left 70,754 bytes for 164,864 bytes of rows.

Every level that admits more than deletes now leaves room for those rows.
