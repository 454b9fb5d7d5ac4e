# outside-06: an import from MinIO misses keys below another object

- Class: LOSS
- State: fixed
- Found by: independent test with other stores
- Test: `TestOmissionsOfTheListingAreReadFromTheKey` (internal/importer)

MinIO serves `cat.jpg/small` beside `cat.jpg`, but lists it under no prefix. A read of it gave 404 during the import, because `findKey` asked only the listing.

**Fix.** A key that the listing lacks is asked for with HeadObject, and its current version is imported. A read of a key that exists nowhere costs one more request to the source.

**What cannot be fixed.** The copy finds no such key by itself: neither listing of MinIO showed it, so a bucket with it and one without it give the same answers to every request that does not name it. The manual says to read such keys before the import is closed.

**Independent test.** The fix let a read create a key with the bytes of another ([import11-02](bug-import11-02.md), fixed).
