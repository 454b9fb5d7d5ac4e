# import9-02: a 503 revealed which keys the source has

- Class: SECURITY
- State: fixed
- Found by: importing from MinIO on separate processes
- Test: `TestRequestsThatCannotImportTheirKey` (test/migration)

On the standby, an anonymous read of a private bucket got 503 for a key of the source that had not arrived, and 403 for any other. Failed, slow and unsettled keys did the same on the primary.
The error of the import was returned before the rule that hides missing keys from users who may not list them.

Such a user now gets 403, unless the access needs no record. The cost is that an object which only its own ACL makes readable gets 403 until it has arrived, as an undrained one does.
The alternative, 503 for every denial while an import is open, would last for days. The time of a response can still differ.
A delete with a version ID had [the same leak](bug-open10-02.md).
