package upgrade

import (
	"encoding/base64"
	"encoding/json"
	"flag"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
)

var releasedBinary = flag.String("released-binary", "", "absolute `path` of the executable of a release, for its subtest of TestGenerateFixture or for TestPreviousReleaseUpgradesDuringADrain")

// checkpointInterval is the time between two checkpoints of a node of the release.
const checkpointInterval = 30 * time.Second

// releasedCluster is a development cluster that the released executable runs.
type releasedCluster struct {
	t         *testing.T
	directory string
	file      *config.File
}

// TestGenerateFixture must be run for one release, as in -run TestGenerateFixture/1.1.0.
func TestGenerateFixture(t *testing.T) {
	if *releasedBinary == "" {
		t.Skip("-released-binary is not set")
	}
	t.Run("1.0.0", func(t *testing.T) { generateFixture(t, "1.0.0", (*releasedCluster).runScenario) })
	t.Run("1.1.0", func(t *testing.T) { generateFixture(t, "1.1.0", (*releasedCluster).runVersionedScenario) })
	t.Run("1.2.0", func(t *testing.T) { generateFixture(t, "1.2.0", (*releasedCluster).runKeyUnitScenario) })
}

// generateFixture writes the archive of release. It holds no certificate and no TLS key.
func generateFixture(t *testing.T, release string, runScenario func(*releasedCluster, *manifest)) {
	lockFixturePorts(t)
	c := &releasedCluster{t: t, directory: t.TempDir()}
	m := &manifest{Keys: map[string]accessKey{}, UploadIDs: map[string]string{}}
	runScenario(c, m)
	m.SecretsKey, _ = os.ReadFile(filepath.Join(c.file.GetCertificateDirectory(), secretsKeyName)) // Release 1.0.0 has none.

	entries, err := os.ReadDir(c.directory)
	require.NoError(t, err)
	for _, entry := range entries {
		if !slices.Contains([]string{"data", "dev.json", config.FileName}, entry.Name()) {
			require.NoError(t, os.RemoveAll(filepath.Join(c.directory, entry.Name())))
		}
	}
	encoded, err := json.Marshal(m)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(filepath.Join(c.directory, manifestName), encoded, 0o600))
	writeArchive(t, getFixturePath(release), c.directory)
}

func (c *releasedCluster) runScenario(m *manifest) {
	startedAt := time.Now()
	requireElapsedBelow := func(limit time.Duration) {
		if elapsed := time.Since(startedAt); elapsed >= limit {
			c.t.Fatalf("the scenario has run for %v, past the checkpoint at %v", elapsed, limit)
		}
	}
	a, b := c.startClusters()
	defer c.runCommand("dev", "down", "--dir", c.directory)

	m.Keys["revoked"], m.Keys["ann"] = c.issueKey("create", "ann"), c.issueKey("rotate", "ann")
	writeShippedChanges(a, m)
	c.waitUntil("the clusters agree", func() bool { return c.newCommand("verify").Run() == nil })

	c.injectFault("set-link-rate", "300KB")
	writeDeferredChanges(a)
	c.waitUntil("three entries are deferred", func() bool { return c.sumMetric("epochstore_shard_deferred_objects") == 3 })
	c.injectFault("cut-link")
	writeUnshippedChanges(a, m, "photos/rows/")

	requireElapsedBelow(checkpointInterval)
	time.Sleep(time.Until(startedAt.Add(checkpointInterval * 4 / 3)))
	writeUnshippedChanges(a, m, "photos/log/")
	c.injectFault("stop-cluster", "a")

	c.runCommand("failover", "--to", "b")
	c.runCommand("user", "revoke", m.Keys["revoked"].ID)
	m.Keys["bob"] = c.issueKey("create", "bob")
	writeChangesAfterFailover(b, m)
	requireElapsedBelow(2 * checkpointInterval)
	c.injectFault("stop-cluster", "b")
	c.injectFault("stop-cluster", "witness")
}

func (c *releasedCluster) startClusters() (a, b client) {
	c.runCommand("dev", "up", "--dir", c.directory, "--nodes", "3", "--shards", "3", "--base-port", strconv.Itoa(fixtureBasePort), "--manual-failover", "--detach")
	var err error
	c.file, err = config.Load(filepath.Join(c.directory, config.FileName))
	require.NoError(c.t, err)
	return newRootClient(c.t, c.file, clusterA), newRootClient(c.t, c.file, clusterB)
}

// sumMetric returns the sum of the named series over all nodes.
func (c *releasedCluster) sumMetric(name string) (sum int) {
	authorization := "Basic " + base64.StdEncoding.EncodeToString([]byte("admin:"+c.file.Console.Password))
	for _, node := range c.file.Nodes {
		metrics := client{t: c.t, endpoint: "http://" + node.AdminAddress}.requireSuccess(http.MethodGet, "metrics", "", "Authorization", authorization)
		for _, match := range regexp.MustCompile(`(?m)^`+name+`\S* (\d+)$`).FindAllStringSubmatch(metrics.body, -1) {
			value, err := strconv.Atoi(match[1])
			require.NoError(c.t, err)
			sum += value
		}
	}
	return sum
}

func (c *releasedCluster) issueKey(subcommand, user string) (key accessKey) {
	require.NoError(c.t, json.Unmarshal(c.runCommand("user", subcommand, user, "--json"), &key))
	return key
}

func (c *releasedCluster) injectFault(arguments ...string) {
	c.runCommand(append([]string{"dev", "fault", "--dir", c.directory}, arguments...)...)
}

func (c *releasedCluster) newCommand(arguments ...string) *exec.Cmd {
	command := exec.Command(*releasedBinary, arguments...)
	command.Env = append(os.Environ(), "EPOCHSTORE_CONFIG="+filepath.Join(c.directory, config.FileName))
	return command
}

func (c *releasedCluster) runCommand(arguments ...string) []byte {
	command := c.newCommand(arguments...)
	command.Stderr = os.Stderr
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("%v: %v", command, err)
	}
	return output
}

func (c *releasedCluster) waitUntil(description string, condition func() bool) {
	for deadline := time.Now().Add(testcluster.Timeout); !condition(); time.Sleep(100 * time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout after %v while waiting until %s", testcluster.Timeout, description)
		}
	}
}
