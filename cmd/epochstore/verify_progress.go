package main

import (
	"fmt"
	"io"
	"time"

	"github.com/dustin/go-humanize"

	"github.com/epochstore/epochstore/internal/admin"
)

const verifyProgressInterval = 5 * time.Second

// newVerifyProgressPrinter returns an admin.VerifyOptions.OnProgress that writes one line per verifyProgressInterval.
func newVerifyProgressPrinter(output io.Writer) func(admin.VerifyProgress) {
	startedAt := time.Now()
	printedAt := startedAt
	return func(progress admin.VerifyProgress) {
		if time.Since(printedAt) < verifyProgressInterval {
			return
		}
		printedAt = time.Now()
		line := fmt.Sprintf("%v: compared %s objects", time.Since(startedAt).Round(time.Second), humanize.Comma(progress.ObjectCount))
		if total := progress.ExpectedObjectCount; total > 0 {
			line += fmt.Sprintf(" (%d%%)", min(100, 100*progress.ObjectCount/total))
		}
		line += fmt.Sprintf(", finished %d of %d shards", progress.FinishedShardCount, progress.ShardCount)
		if progress.BodyBytes > 0 {
			line += fmt.Sprintf(", read %s of bodies", humanize.IBytes(uint64(progress.BodyBytes)))
		}
		_, _ = fmt.Fprintln(output, line)
	}
}
