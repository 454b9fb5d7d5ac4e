# import11-04: a write-off loses imported versions beneath a user's upload, without a report

- Class: LOSS
- State: fixed
- Found by: independent test of the clients; left open by the fix of [clients11-02](bug-clients11-02.md)
- Test: `TestWriteOffReportsImportedVersionsThatWereLostBeneathAnUpload` (test/migration), `TestVersionAboveAnImportShowsThatItsKeyWasImported` (internal/shard)
- Cost: one byte in each write command. While an import is open, a write to its versioned bucket reads the key's current version instead of its summary. Not timed

A user uploads above an imported version. The upload ships first, and the imported body is written off. The key is then `skipped`, so `import close` accepts it although only the source has its history.

**Cause.** Nothing on the peer tells that key from one whose upload came before its import.

**Fix.** From cluster version 5, a version or delete marker that a user adds above an imported one has `ContentFollowsImport`. So have the versions above that, and their tombstones.
The comparison then requires a removal for each absent version of the source. The key is `different`, and `import close` refuses, so the source is not retired with the only copy.

**Rejected by reasoning.** Deferring the user's upload until the imported bodies have shipped would lose that upload in the write-off, and no source has it.
Importing the history again needs versions beneath an existing one, which no write can issue.

**Limit.** The operator must copy the history of such a key, as for every `different` one. An upload under cluster version 4 has no flag.
By reasoning, a key is also `different` if a user has removed all its imported versions by ID on a cluster that had not yet received any, because those tombstones lack `ContentIsImported`. That takes `import close --force`.

On real processes, the case of [import11-03](bug-import11-03.md) in which a delete marker ships before its removal is now `different` too.
