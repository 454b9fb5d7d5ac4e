# A drain into a cold index of 75 million records

**Question for separate machines.** With 75 million uncached records a node, and a quarter of the changes to old objects, is the drain within 1.3 times that of an empty store, and how long do a restart
and the rebuild of a node take? One machine lacks the disk for ten such nodes, and its one disk would serve all their reads.
