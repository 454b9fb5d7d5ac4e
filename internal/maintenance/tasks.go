package maintenance

// listTasks returns the tasks of one term. Their memory starts empty in each term.
func (w *worker) listTasks() []Task {
	return []Task{
		{"drop unreferenced blobs", blobInterval, (&blobCollector{worker: w}).dropIdleBlobs},
		{"expire multipart uploads", uploadInterval, w.expireUploads},
	}
}
