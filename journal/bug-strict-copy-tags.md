# strict-copy-tags: a self-copy reaches the peer without the tags that an edit in a strict bucket gave its source

- Class: SECURITY
- State: fixed
- Found by: a sample of the key search, in 1 of 1,798 histories
- Test: `TestSelfCopyArrivesWithTheTagsThatAStrictEditGaveItsSource` (test/keysearch)
- Cost: one row read by a self-copy of a version whose tags are derived

The owner tagged an unsettled key of a strict, versioned bucket, made the bucket available, and copied the key onto itself. The other cluster showed the copy without those tags until the source's body had arrived.
A `Deny` for such a tag did not apply there meanwhile.

**Cause.** The copy inherits the tags in its source's row, and a [strict edit](bug-strict7-03.md) is stored only as a key edit. That waited for the source's body, and the copy did not.

**Fix.** The copy writes those tags itself, as it writes the grants in [strict7-03-sibling](bug-strict7-03-sibling.md). It changes the tags of no other version.
