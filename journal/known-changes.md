# A shard stores what it knows of unmerged changes

**Problem.** The [access ceiling](access-ceiling.md) limited only the version that a cluster showed when an offer arrived, ended with the body, and stayed on one cluster.
A late body, a removal and a rebuild each served content that the cluster had refused or knew to be replaced ([K-11](bug-K-11.md), [K-12](bug-K-12.md), [failback9-05](bug-failback9-05.md)).

**Design.** From cluster version 5 a merge stores three kinds of rows. No merge rule was added. The options that are marked as not built were rejected by reasoning, not by measurement.

| Case | Option | Result |
|---|---|---|
| A late body | Keep the ceiling until the edit is offered again | Not built. It misses reads by version ID, self-copies and a write-off |
| | Always refuse a body whose record lacks a known edit | Not built. A key that is edited faster than its body crosses the link would never ship |
| | Always merge the known edit into it | Not built. A grant by version ID would publish a replaced version as the current one |
| | **Give it the known record if no higher version is missing, and otherwise refuse it if it permits more** | Chosen. The result equals the later offer with a body |
| A removal | Refuse every removal of an unsettled key | Not built. Nobody could undo a recursive delete during an outage |
| | Ship the versions of a key in order | Not built. The current version would wait for every lower body, and it does not cover the cluster's own upload |
| | **Record the unmerged offers and the floor of each unit, and refuse a removal that uncovers a version at or beneath one** | Chosen |
| A rebuild | Write the ceiling into the record as an edit | Not built. A record cannot hold unknown tags or another owner, and a standby issues no versions |
| | **Copy the ceiling with the records** | Chosen. It has its own row, so later offers neither end nor extend it |

**What failed.**

- Units that had needed no log write now got one, and the receiver dropped their bodies before it proposed them. It then asked for a body instead of lower versions, and one drain never ended
  (`TestSelfCopyMergesWithRemovalsThatNeedAnUnreadTarget`). Such a body now stays in the command.
- A unit can offer one record twice, which counted its row twice. A sampled key search found that.
- The new property first counted an offer as known when the link delivered it. After a forced failover the receiver can refuse it, so it counts only once it is answered.

**Search.** The property `exposure` of `test/keysearch` requires, for each grant and tag, that refused access returns only if a later state of the single store permits it, and that a removal permits only what the offers received so far do.
The properties `atomicity` and `access` no longer exempt histories with a removal at cluster version 5. With the new rows disabled, 4 of the 455 histories of the new space `uncoverings` fail.

**Costs.** None was timed.

- One more log write, row and tombstone queue entry when a versioned key that has a version gets an offer without its body, or when an edited object does. A unit that omits lower versions adds the row to its own write.
- While a shard has such rows, one more point lookup for each offer with a body and each versioned unit.
- A removal can get 503 for a whole outage. After units that each omitted some versions, that includes a key whose versions have all arrived, until a pull or the stable version shows it.

**Limits.**

- A cluster that has had no offer of a change cannot know of it. That is lag.
- The offer of an unedited `null` version is stored only if it restricts the shown content. If the body of an upload between the two is still in flight, it is served under its own ACL until the next offer.
  The cluster has never refused that content, and shows the states of a single store in order. Storing every such offer would add a log write to every upload of over 8 KiB.
- A write-off keeps the limits of the versions that were offered. It loses the changes that no unit carried, such as the delete markers beneath a floor.
