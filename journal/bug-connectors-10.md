# connectors-10: the date of an imported version gives 304 and 206 for other bytes

- Class: WRONG
- State: fixed
- Found by: independent test of the connectors
- Test: `TestImportedVersionsOfOneSecondShareTheirDate` (internal/shard)

Two versions that the source had stored within one second kept that date. After the newer was removed, its `Last-Modified` validated the older. `setDate` returned early for an import.

**Fix.** From cluster version 5, an import marks such dates as shared, so they validate neither version. Versions that were imported earlier keep their dates.

**Cost.** A request for such a version with only a date as its validator gets the whole body.

**Independent test.** The original case passes on real processes, and a review of the change found no other way to cause it.
