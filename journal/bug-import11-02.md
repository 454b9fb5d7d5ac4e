# import11-02: a read during an import creates a key with the bytes of another

- Class: SECURITY
- State: fixed
- Found by: independent test of the fix of [outside-06](bug-outside-06.md), which caused it. No release had it
- Test: `TestRequestedNameIsNoAliasOfAnotherKey` (internal/importer)

The bucket's policy denied `private/*` and allowed all other keys. While its import from MinIO was open, an anonymous read of the key `/private/salary` got the bytes of `private/salary`.
A read of `/deleted` got those of a key that a user had deleted. Both new keys stayed after `import close`. SeaweedFS 4.18 did the same for `./key` and `q/../key`.

**Cause.** A key that the listing lacks is asked for with HeadObject, and both stores normalize the path of that request.

**Fix.** For a user's read, HeadObject alone shows a key only if its name has no backslash and no empty, `.` or `..` segment. A listed key may have any name.

**Cost.** A read does not find an unlisted key with such a name, such as `cat.jpg/directory/` beside `cat.jpg` in MinIO.

**Independent test.** Of 16 further names that were read during an import from MinIO, one was still an alias ([followup11-01](bug-followup11-01.md), fixed).
