// Package chaos runs a deployment of real processes under load and seeded
// faults, records every request and reply, and checks the record against the
// guarantees P1 to P4.
//
// A seed fixes the cluster's size, the sequence of faults and their parameters.
// It does not fix the interleaving of the processes.
package chaos

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/history"
)

// DefaultDuration is the default of Options.Duration.
const DefaultDuration = 12 * time.Second

const (
	minNodeCount, maxNodeCount = 3, 5
	// recoveryTimeout bounds every wait for the deployment to recover from a fault.
	recoveryTimeout = time.Minute
	// maxReplyDelay bounds the time from a running node's last lease check to
	// the arrival of its reply.
	maxReplyDelay = time.Second
)

// segmentSizes has the default, and sizes at which a short run also checkpoints,
// truncates its logs, sends snapshots and compacts.
var segmentSizes = [...]int{0, 64 << 10, 256 << 10, 1 << 20}

// Options configures Run.
type Options struct {
	Seed uint64
	// Directory receives the cluster's data and logs, faults.txt and history.txt.
	Directory string
	Binary    string        // The epochstore executable under test.
	Duration  time.Duration // No round of faults starts after it.
	NodeCount int           // Per cluster; zero lets Seed choose.
	Faults    []string      // Names from ListFaults; empty selects all.
}

// Result describes one run.
type Result struct {
	Seed      uint64         `json:"seed"`
	NodeCount int            `json:"nodes_per_cluster"`
	Faults    []string       `json:"faults"`
	Report    history.Report `json:"report"`
	// Failure describes a crash, a deployment that did not recover, or a failed verify.
	Failure string `json:"failure,omitempty"`
}

// GetError returns nil if the run has neither a violation nor a failure.
func (r *Result) GetError() error {
	if r.Failure != "" {
		return errors.Join(r.Report.GetError(), errors.New(r.Failure))
	}
	return r.Report.GetError()
}

// Run performs one run. Its error reports that the run could not be carried
// out; what the run found is in the Result.
func Run(ctx context.Context, options Options) (Result, error) {
	selected, err := selectFaults(options.Faults)
	if err != nil {
		return Result{}, err
	}
	random := rand.New(rand.NewPCG(options.Seed, 0))
	result := Result{Seed: options.Seed, NodeCount: minNodeCount + random.IntN(maxNodeCount-minNodeCount+1)}
	if options.NodeCount != 0 {
		result.NodeCount = options.NodeCount
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		DiskCount:      diskCount,
		Directory:      filepath.Join(options.Directory, "cluster"),
		NodeCount:      result.NodeCount,
		Binary:         options.Binary,
		PackAgeSeconds: 1, // So that a short run packs bodies and rewrites packs.
		SegmentSize:    segmentSizes[random.IntN(len(segmentSizes))],
		ManualFailover: random.IntN(3) == 0,
	})
	if err != nil {
		return result, err
	}
	defer func() { _ = cluster.Stop() }() // The result does not depend on the shutdown.

	clients, err := newLoad(cluster, options.Seed)
	if err != nil {
		return result, err
	}
	defer clients.close()
	target, err := newDeployment(cluster, options, clients.driver.GetHistory())
	if err != nil {
		return result, err
	}
	defer target.close()
	if err := clients.addMirrors(ctx, target); err != nil {
		return result, err
	}

	loadContext, stopLoad := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { clients.run(loadContext) })
	result.Faults, err = injectFaults(ctx, target, selected, random, options.Duration)
	if err == nil {
		err = target.waitUntilServing(ctx, clients)
	}
	stopLoad()
	running.Wait()
	if err == nil {
		err = checkConvergence(ctx, target, clients, &result.Report)
	}
	losesShards := slices.ContainsFunc(result.Faults, func(name string) bool { return strings.Contains(name, "rebuild") || strings.Contains(name, "restore") })
	if err == nil {
		err = clients.checkRetention(ctx, target.admin, losesShards, &result.Report)
	}
	if ctx.Err() != nil {
		return result, ctx.Err()
	}
	// A crash is the more useful report: it explains whatever else went wrong.
	if err = cmp.Or(cluster.FindCrashes(), err); err != nil {
		result.Failure = err.Error()
	}
	result.Report.Add(history.Check(clients.driver.GetHistory(), history.Options{
		SearchLinearizations: true,
		CheckDates:           true,
		LosesDeletedDates:    losesShards,
		SkipFinalState:       err != nil,
		MaxReplyDelay:        maxReplyDelay,
		Pauses:               target.listPauses(),
	}))
	result.Report.Add(clients.conditional.check())
	return result, writeHistory(filepath.Join(options.Directory, "history.txt"), clients)
}

// checkConvergence waits for both backlogs to drain, reads every key on both
// clusters, and compares the clusters record by record.
func checkConvergence(ctx context.Context, target *deployment, clients *load, report *history.Report) error {
	if err := target.waitUntilDrained(ctx); err != nil {
		return err
	}
	if err := clients.driver.ReadFinalState(ctx, finalReadConcurrency); err != nil {
		return fmt.Errorf("read the final state: %w", err)
	}
	if err := clients.checkListings(ctx, report); err != nil {
		return err
	}
	purgeReport, err := clients.purges.Check(ctx)
	if report.Add(purgeReport); err != nil {
		return fmt.Errorf("read the final state of the purged bucket: %w", err)
	}
	versionReport, err := clients.versions.Check(ctx)
	if report.Add(versionReport); err != nil {
		return fmt.Errorf("read the final state of the versioned bucket: %w", err)
	}
	if err := clients.checkMirrors(ctx, report); err != nil {
		return err
	}
	if err := clients.checkRacedBuckets(ctx, report); err != nil {
		return err
	}
	return target.runCommand(ctx, "verify", "--bodies")
}

func addViolation(report *history.Report, rule history.Rule, format string, arguments ...any) {
	report.Add(history.Report{ViolationCount: 1, Violations: []history.Violation{{Rule: rule, Detail: fmt.Sprintf(format, arguments...)}}})
}

func writeHistory(path string, clients *load) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(clients.driver.GetHistory().WriteText(file), clients.conditional.writeText(file),
		clients.purges.WriteText(file), clients.versions.WriteText(file), file.Close())
}
