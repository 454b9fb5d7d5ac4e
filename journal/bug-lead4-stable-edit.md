# lead4-stable-edit: after a forced failover, an edit misses the version at the stable version

- Class: SECURITY
- State: fixed
- Found by: a long run of `TestKeyEditsConvergeToASingleStore`
- Test: `TestSurvivorEditsNamedVersionAtTheStableVersion` (internal/shard)
- Cost: none

A forced failover had missed that versioning was enabled. The survivor held one named version of a key, which was the last write of its shard to become stable.
The owner edited the key. The edit was acknowledged, but the version kept its tags and its ACL until the next merge or collection for that key.
One random history in about 9,000 failed in this way. It was reproduced on shards only, and no release has it.

The edit assumes a tombstone at the stable version for the absent null version. `findHighestOtherVersion` took the named version, which had the same version number, for that row.
So the edit saw no other version, and did not derive its effect.

Only a visible row now counts as the same version.
