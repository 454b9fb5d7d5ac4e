# outside-01: an import from Ceph RGW skips keys, and reports success

- Class: LOSS
- State: fixed
- Found by: independent test with other stores
- Test: `TestListingsReturnEveryEntryOfADeviatingSourceInOrder`, `TestComparisonFindsKeysThatTheListingOfVersionsOmits` (internal/importer)

Ceph RGW 16 encodes each key but not `NextKeyMarker`. A page that ended at a key with `%C3%A9` made the import resume after the decoded marker, and skip 100 of 1,100 keys. The comparison used the same listing.

**Fix.** A listing follows the source's marker only if it names the page's last key, and otherwise continues after that entry. Keys must ascend across pages, and the end is a page without a new entry.
A violation ends the pass with a failure. The comparison uses pages of another length, and joins them with ListObjectsV2, which pages by the source's own token.

**Why the second listing.** Checking markers was not enough. SeaweedFS 4.09 and 4.18 fill a page in directory order and then sort it. With 1,100 keys under `albums/`, no page had `albums-x` or `albums.txt`, and every page looked valid.
With the second listing both were imported.

**Cost.** One more listing request per 887 keys in the comparison, and one at the end of each pass. A source with more than 443 entries needs `s3:ListBucket`.

**Open.** A source that answers HeadBucket with 501 gets no second listing. A key that the listing of versions omits, and whose current version is a delete marker, is in neither.
`import report` omits a key that ListObjectsV2 returns more than a page late; the comparison imports and counts it.

**Independent test.** Random buckets of up to 2,025 keys from MinIO and another deployment imported whole and closed, also through failovers; SeaweedFS 4.18 still loses deleted keys ([import11-01](bug-import11-01.md)), and Ceph was not run.
