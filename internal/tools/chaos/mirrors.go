package chaos

import (
	"context"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/workload"
)

// addMirrors enables the change feed of each bucket of the load, and gives it a consumer.
func (l *load) addMirrors(ctx context.Context, target *deployment) error {
	options := l.options
	for _, options.Bucket = range []string{bucketName, purgesBucketName, versionsBucketName} {
		if err := target.runCommand(ctx, "bucket", "set", options.Bucket, "--feed", "on"); err != nil {
			return err
		}
		mirror, err := workload.NewMirror(options)
		if err != nil {
			return err
		}
		l.mirrors = append(l.mirrors, mirror)
	}
	return nil
}

func (l *load) checkMirrors(ctx context.Context, report *history.Report) error {
	ctx, cancel := context.WithTimeout(ctx, recoveryTimeout)
	defer cancel()
	for _, mirror := range l.mirrors {
		mirrorReport, err := mirror.Check(ctx)
		if report.Add(mirrorReport); err != nil {
			return err
		}
	}
	return nil
}
