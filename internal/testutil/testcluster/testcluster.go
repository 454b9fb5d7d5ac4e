// Package testcluster starts small deployments of real processes for tests.
package testcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	defaultNodeCount = 3
	// Timeout bounds each wait of a test. It is far above any expected duration.
	Timeout = 2 * time.Minute
	// failureLogBytes is how much of the end of each node's log a failed test prints.
	failureLogBytes = 3000
)

// buildBinary compiles the command into the build cache, which concurrent test processes share.
var buildBinary = sync.OnceValues(func() (string, error) {
	if err := recordSourceDependencies(); err != nil {
		return "", err
	}
	lock, err := lockBuildCache()
	if err != nil {
		return "", err
	}
	defer lock.Close()
	var diagnostics strings.Builder
	command := exec.Command("go", "tool", "-n", "github.com/epochstore/epochstore/cmd/epochstore")
	command.Stderr = &diagnostics
	path, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("build epochstore: %w\n%s", err, &diagnostics)
	}
	return strings.TrimSpace(string(path)), nil
})

// lockBuildCache excludes the builds of other test processes until the result is closed. Two builds would
// both write the cached executable, and it cannot be started while the later one has it open.
func lockBuildCache() (*os.File, error) {
	path, err := exec.Command("go", "env", "GOCACHE").Output()
	if err != nil {
		return nil, fmt.Errorf("find the build cache: %w", err)
	}
	directory, err := os.Open(strings.TrimSpace(string(path)))
	if err != nil {
		return nil, err
	}
	if err := unix.Flock(int(directory.Fd()), unix.LOCK_EX); err != nil {
		return nil, errors.Join(fmt.Errorf("lock the build cache: %w", err), directory.Close())
	}
	return directory, nil
}

// recordSourceDependencies lists the source directories of the command. "go test" tracks such reads,
// and so does not reuse a cached result after the command has changed.
func recordSourceDependencies() error {
	moduleFile, err := exec.Command("go", "env", "GOMOD").Output()
	if err != nil {
		return fmt.Errorf("find the module: %w", err)
	}
	for _, name := range []string{"cmd", "internal"} {
		root := filepath.Join(filepath.Dir(string(moduleFile)), name)
		err = errors.Join(err, filepath.WalkDir(root, func(_ string, _ fs.DirEntry, err error) error { return err }))
	}
	return err
}

// GetBinary returns the path of the epochstore executable, built from the current sources.
func GetBinary(t testing.TB) string {
	t.Helper()
	path, err := buildBinary()
	if err != nil {
		t.Fatal(err)
	}
	return path
}

// Cluster is a development cluster that belongs to a test.
type Cluster struct {
	*devcluster.Cluster
	t      testing.TB
	binary string
}

// Start runs a cluster until the test ends, by default with three nodes per cluster on free ports in a
// temporary directory. There it returns once the new deployment is initialized. The test fails if a node has crashed at its end.
func Start(t testing.TB, options devcluster.Options) *Cluster {
	t.Helper()
	options.NodeCount = cmp.Or(options.NodeCount, defaultNodeCount)
	isNew := options.Directory == ""
	if isNew {
		options.Directory = t.TempDir()
	}
	if options.Binary == "" {
		options.Binary = GetBinary(t)
	}
	ctx, cancel := context.WithTimeout(t.Context(), Timeout)
	defer cancel()
	started, err := devcluster.Start(ctx, options)
	if err != nil {
		t.Fatal(err)
	}
	cluster := &Cluster{Cluster: started, t: t, binary: options.Binary}
	t.Cleanup(cluster.finishTest)
	if isNew {
		cluster.waitUntilInitialized()
	}
	return cluster
}

func (c *Cluster) finishTest() {
	if err := c.FindCrashes(); err != nil {
		c.t.Error(err)
	}
	if err := c.Stop(); err != nil {
		c.t.Error(err)
	}
	if !c.t.Failed() {
		return
	}
	for _, id := range c.ListNodes(topology.ClusterA, topology.ClusterB, topology.Witness) {
		if log, err := os.ReadFile(c.GetLogPath(id)); err == nil {
			c.t.Logf("log of node %s:\n%s", id, log[max(0, len(log)-failureLogBytes):])
		}
	}
}

// NewContext returns a context that ends after Timeout.
func (c *Cluster) NewContext() context.Context {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	c.t.Cleanup(cancel)
	return ctx
}

// RequireNoError ends the test if err is not nil.
func (c *Cluster) RequireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

// TryCommand runs epochstore with arguments against the cluster and returns its standard output.
// The error includes its standard error.
func (c *Cluster) TryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), Timeout)
	defer cancel()
	var diagnostics strings.Builder
	command := exec.CommandContext(ctx, c.binary, arguments...)
	command.Env = append(os.Environ(), c.GetEnvironment()...)
	command.Stderr = &diagnostics
	output, err := command.Output()
	if err != nil {
		err = fmt.Errorf("epochstore %s: %w\n%s%s", strings.Join(arguments, " "), err, output, &diagnostics)
	}
	return string(output), err
}

// RunCommand is TryCommand, but fails the test on an error.
func (c *Cluster) RunCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.TryCommand(arguments...)
	if err != nil {
		c.t.Fatal(err)
	}
	return output
}
