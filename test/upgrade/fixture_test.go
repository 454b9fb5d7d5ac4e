package upgrade

import (
	"encoding/json"
	"errors"
	"maps"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestDataOfFirstReleaseOpensInPlace(t *testing.T) {
	t.Parallel()
	directory, m := extractFixture(t, "1.0.0")
	if output, err := exec.CommandContext(t.Context(), testcluster.GetBinary(t), "encrypt-secrets", "--config", filepath.Join(directory, config.FileName)).CombinedOutput(); err != nil {
		t.Fatalf("encrypt-secrets: %v\n%s", err, output)
	}
	cluster := testcluster.Start(t, devcluster.Options{Directory: directory})
	a, b := newRootClient(t, cluster.GetConfig(), clusterA), newRootClient(t, cluster.GetConfig(), clusterB)
	expected := listExpectedObjects()
	checkDeployment := func() {
		t.Helper()
		cluster.WaitUntilHealthy()
		cluster.WaitUntilDrained()
		for _, c := range []client{a, b} {
			checkCatalog(c, m)
			checkObjects(c, expected)
		}
		cluster.RunCommand("verify")
		checkUsage(t, cluster, expected)
	}
	finishUpload := func(c client, path string) {
		t.Helper()
		if listed := listElements(t, c.requireSuccess(http.MethodGet, "photos?uploads", "").body, "UploadId"); !slices.Contains(listed, m.UploadIDs[path]) {
			t.Errorf("%s lists the uploads %v, expected %s of %s among them", c.endpoint, listed, m.UploadIDs[path], path)
		}
		c.uploadPart(path, m.UploadIDs[path], 2, "new part")
		c.completeUpload(path, m.UploadIDs[path])
		expected[path] = objectState{body: makeBody(path, partSize) + "new part", caption: "upload"}
	}

	keys := []accessKey{a.key, m.Keys["ann"], m.Keys["bob"]}
	if len(findStoredSecrets(t, cluster.GetConfig().GetDataDirectory(topology.NewNodeID(topology.Witness, 0)), keys...)) == 0 {
		t.Error("the search finds no secret key in the witness's released files")
	}
	waitUntilSecretsAreEncrypted(t, cluster, directory, keys...)
	checkDeployment()
	if status := cluster.GetStatus(); status.Epoch != 2 || status.Primary != clusterB {
		t.Errorf("cluster %s is the primary of epoch %d, expected b and 2", status.Primary, status.Epoch)
	}
	if report := cluster.RunCommand("drain-report", "1"); !strings.Contains(report, "conflict/overwritten") {
		t.Errorf("the drain report does not name the superseded key conflict/overwritten:\n%s", report)
	}
	checkNothingIsQuarantined(t, directory)

	finishUpload(b, "photos/promoted/open-upload")
	finishUpload(b, "photos/rows/open-upload") // It was opened on a, which has been the standby since the upgrade.
	cluster.RunCommand("switchover", "--to", "a")
	finishUpload(a, "photos/log/open-upload")

	// The second start reads rows and log entries of both releases.
	sites := []topology.Site{topology.Witness, clusterA, clusterB}
	for _, site := range sites {
		cluster.StopCluster(site)
	}
	for _, site := range sites {
		cluster.RequireNoError(cluster.StartCluster(site))
	}
	cluster.RequireNoError(cluster.WaitUntilWritable(cluster.NewContext(), clusterA))
	checkDeployment()

	// This packs the released bodies and removes every released segment.
	cluster.RunCommand("compact")
	checkDeployment()
	if paths := findStoredSecrets(t, filepath.Join(directory, "data"), keys...); len(paths) > 0 {
		t.Errorf("after compact, secret keys are in %v, expected in no file", paths)
	}
}

// extractFixture returns the directory of the released cluster, with new certificates.
func extractFixture(t *testing.T, release string) (directory string, m manifest) {
	lockFixturePorts(t)
	directory = t.TempDir()
	extractArchive(t, getFixturePath(release), directory)
	encoded, err := os.ReadFile(filepath.Join(directory, manifestName))
	require.NoError(t, errors.Join(err, json.Unmarshal(encoded, &m)))

	file, err := config.Load(filepath.Join(directory, config.FileName))
	require.NoError(t, err)
	authority, err := pki.NewAuthority(file.DeploymentID)
	require.NoError(t, err)
	certificates := file.GetCertificateDirectory()
	require.NoError(t, errors.Join(os.Mkdir(certificates, 0o700), authority.Save(certificates), authority.SaveIdentity(certificates, pki.Operator)))
	for _, node := range file.Nodes {
		require.NoError(t, authority.SaveIdentity(certificates, node.Name.String()))
	}
	if m.SecretsKey != nil {
		require.NoError(t, os.WriteFile(filepath.Join(certificates, secretsKeyName), m.SecretsKey, 0o600))
	}
	return directory, m
}

// lockFixturePorts waits until no other test process uses the fixture's ports. The port before them is the lock.
func lockFixturePorts(t *testing.T) {
	testcluster.GetBinary(t) // The lock is not held during the build.
	for deadline := time.Now().Add(testcluster.Timeout); ; time.Sleep(100 * time.Millisecond) {
		lock, err := net.Listen("tcp", net.JoinHostPort("127.0.0.1", strconv.Itoa(fixtureBasePort-1)))
		if err == nil {
			t.Cleanup(func() { require.NoError(t, lock.Close()) })
			return
		}
		if time.Now().After(deadline) {
			t.Fatalf("lock the ports of the fixture: %v", err)
		}
	}
}

func checkCatalog(root client, m manifest) {
	t := root.t
	t.Helper()
	ann, anonymous := root.withKey(m.Keys["ann"]), root.withKey(accessKey{})
	for bucket, owner := range map[string]client{"photos": root, "ann-bucket": ann, "bob-bucket": root.withKey(m.Keys["bob"])} {
		if names := listElements(t, owner.requireSuccess(http.MethodGet, "", "").body, "Name"); !slices.Equal(names, []string{bucket}) {
			t.Errorf("%s lists the buckets %v, expected only %s", root.endpoint, names, bucket)
		}
	}
	for _, check := range []struct {
		client               client
		target, expectedText string
	}{
		{root.withKey(m.Keys["revoked"]), "", "InvalidAccessKeyId"},
		{root, "removed", "NoSuchBucket"},
		{root, "photos?cors", corsOrigin},
		{ann, "ann-bucket/private", makeBody("ann-bucket/private", smallSize)},
		{ann, "photos", "AccessDenied"},
		{anonymous, "ann-bucket", "<Key>private</Key>"},
		{anonymous, "ann-bucket/private", "AccessDenied"},
	} {
		if received := check.client.sendRequest(http.MethodGet, check.target, ""); !strings.Contains(received.body, check.expectedText) {
			t.Errorf("GET %s/%s returned %.300q, expected %.50q in it", root.endpoint, check.target, received.body, check.expectedText)
		}
	}
}

func checkObjects(c client, expected map[string]objectState) {
	t := c.t
	t.Helper()
	paths := slices.Sorted(maps.Keys(expected))
	var buckets, listed []string
	for _, path := range paths {
		bucket, _, _ := strings.Cut(path, "/")
		buckets = append(buckets, bucket)
	}
	for _, bucket := range slices.Compact(buckets) {
		for _, key := range listElements(t, c.requireSuccess(http.MethodGet, bucket+"?list-type=2", "").body, "Key") {
			listed = append(listed, bucket+"/"+key)
		}
	}
	if !slices.Equal(listed, paths) {
		t.Errorf("%s lists %v, expected %v", c.endpoint, listed, paths)
	}
	for path, state := range expected {
		received := c.requireSuccess(http.MethodGet, path, "")
		actual := objectState{
			body:     received.body,
			caption:  received.header.Get(captionHeader),
			tag:      strings.Join(listElements(t, c.requireSuccess(http.MethodGet, path+"?tagging", "").body, "Value"), ","),
			isPublic: c.withKey(accessKey{}).sendRequest(http.MethodHead, path, "").status == http.StatusOK,
		}
		if actual != state {
			t.Errorf("%s/%s is %+.40v with %d bytes, expected %+.40v with %d", c.endpoint, path, actual, len(actual.body), state, len(state.body))
		}
	}
	for _, path := range deletedPaths {
		if status := c.sendRequest(http.MethodHead, path, "").status; status != http.StatusNotFound {
			t.Errorf("HEAD %s/%s returned status %d, expected 404", c.endpoint, path, status)
		}
	}
}
