# import11-04: a write-off loses imported versions beneath a user's upload, without a report

- Class: LOSS
- State: open
- Found by: independent test of the clients; left open by the fix of [clients11-02](bug-clients11-02.md)
- Test: `TestWriteOffReportsImportedVersionsThatWereLostBeneathAnUpload` (test/migration), expected to fail

A user uploads above an imported version. The upload ships first, and the imported body is written off. The key is then `skipped`, so `import close` accepts it although only the source has its history.

**Cause.** Nothing on the peer tells that key from one whose upload came before its import.

**Not attempted.** A user's write could record that it lies above an imported version, so that the comparison says `different`.
