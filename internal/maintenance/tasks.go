package maintenance

// listTasks returns the tasks of one term. Their memory starts empty in each term.
func (w *worker) listTasks() []Task {
	return []Task{
		{"drop unreferenced blobs", blobIntervalWhenFull, (&blobCollector{worker: w}).dropIdleBlobs},
		{"collect tombstones", tombstoneInterval, w.collectTombstones},
		{"requeue the tombstones of closed imports", tombstoneInterval, w.requeueTombstones},
		{"sweep deleted prefixes", sweepInterval, w.sweepPrefixes},
		{"expire superseded changes", retentionInterval, w.expireRetained},
		{"expire held copies", retentionInterval, w.expireHeld},
		{"evict held copies", retentionInterval, (&heldEvictor{worker: w}).evictIfSpaceIsLow},
		{"count the usage of buckets", usageInterval, w.countUsage},
		{"summarize and digest the records of earlier releases", conversionInterval, w.convertRecords},
		{"settle keys with long histories", keySliceInterval, w.settleLongHistories},
		{"scan for bound edits", boundEditInterval, w.scanBoundEdits},
		{"apply lifecycle rules", lifecycleInterval, (&lifecycleScanner{worker: w}).expireVersions},
		{"abort abandoned uploads", uploadInterval, w.abortAbandonedUploads},
		{"convert local uploads", uploadInterval, w.convertLocalUploads},
		{"remove the parts of ended uploads", uploadInterval, w.removeObsoleteParts},
	}
}
