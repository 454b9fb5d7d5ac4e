//go:build interop

package interop

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/testutil/disksearch"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// These are also in testdata/boto3_encryption.py.
const (
	firstCustomerKey  = "first-customer-key-of-32-bytes-!"
	secondCustomerKey = "second-customer-key-of-32-bytes!"
	plaintextMarker   = "plaintext-marker"
)

func (s *session) runEncryptionPhase(phase string) {
	s.t.Helper()
	s.runProgram(nil, "python3", filepath.Join("testdata", "boto3_encryption.py"), s.bucket, phase)
}

func (s *session) expectSameFile(actualPath, expectedPath string) {
	s.t.Helper()
	if !bytes.Equal(require.Value(os.ReadFile(actualPath)), require.Value(os.ReadFile(expectedPath))) {
		s.t.Fatalf("%s differs from %s", actualPath, expectedPath)
	}
}

func useEncryptionWithAWS(s *session) {
	s.runAWS("s3", "mb", s.getURL())
	s.runAWS("s3api", "put-bucket-encryption", "--bucket", s.bucket, "--server-side-encryption-configuration", "Rules=[{ApplyServerSideEncryptionByDefault={SSEAlgorithm=AES256}}]")
	s.expectSubstring(s.runAWS("s3api", "get-bucket-encryption", "--bucket", s.bucket), "AES256")
	s.runAWS("s3api", "delete-bucket-encryption", "--bucket", s.bucket)
	for _, name := range []string{smallFile, largeFile} {
		source, output := s.getTreePath(replicatedPrefix, name), filepath.Join(s.t.TempDir(), "output")
		s.runAWS("s3", "cp", source, s.getURL("managed"), "--sse", "AES256")
		s.expectSubstring(s.runAWS("s3api", "head-object", "--bucket", s.bucket, "--key", "managed"), `"ServerSideEncryption": "AES256"`)
		s.runAWS("s3", "cp", source, s.getURL("secret"), "--sse-c", "--sse-c-key", firstCustomerKey)
		s.runAWS("s3", "cp", s.getURL("secret"), s.getURL("secret"), "--sse-c-copy-source", "--sse-c-copy-source-key", firstCustomerKey,
			"--sse-c", "--sse-c-key", secondCustomerKey)
		if _, err := s.tryProgram(nil, "aws", "s3", "cp", s.getURL("secret"), output, "--sse-c", "--sse-c-key", firstCustomerKey); err == nil {
			s.t.Fatalf("the replaced key has downloaded %s", name)
		}
		s.runAWS("s3", "cp", s.getURL("secret"), output, "--sse-c", "--sse-c-key", secondCustomerKey)
		s.expectSameFile(output, source)
	}
}

func useEncryptionWithMC(s *session) {
	root, bucket := s.cluster.GetConfig().Root, "store/"+s.bucket
	s.runMC("alias", "set", "store", s.endpoint, root.AccessKey, root.SecretKey)
	s.runMC("mb", bucket)
	s.runMC("encrypt", "set", "sse-s3", bucket)
	s.expectSubstring(s.runMC("encrypt", "info", bucket), "sse-s3")
	s.runMC("encrypt", "clear", bucket)
	formatKey := func(name, key string) string {
		return "--enc-c=" + bucket + name + "=" + base64.RawStdEncoding.EncodeToString([]byte(key))
	}
	firstKey, secondKey := formatKey("/first", firstCustomerKey), formatKey("/second", secondCustomerKey)
	for _, name := range []string{smallFile, largeFile} {
		source, output := s.getTreePath(replicatedPrefix, name), filepath.Join(s.t.TempDir(), "output")
		s.runMC("cp", "--enc-s3", bucket, source, bucket+"/managed")
		s.expectSubstring(s.runMC("stat", bucket+"/managed"), "SSE-S3")
		s.runMC("cp", firstKey, source, bucket+"/first")
		s.runMC("cp", firstKey, secondKey, bucket+"/first", bucket+"/second")
		s.expectSubstring(s.runMC("stat", secondKey, bucket+"/second"), "SSE-C")
		s.runMC("cp", secondKey, bucket+"/second", output)
		s.expectSameFile(output, source)
	}
}

func TestServerSideEncryptionThroughHAProxy(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, devcluster.Options{HTTPS: true, ManualFailover: true}), t.TempDir()
	createTree(t, filepath.Join(directory, replicatedPrefix))
	endpoint := cluster.StartHAProxy()
	cluster.WaitUntilRoutedTo(endpoint, topology.ClusterA)
	useBoto3 := func(s *session) { s.runEncryptionPhase("use_features") }
	for name, useFeatures := range map[string]func(*session){"aws": useEncryptionWithAWS, "mc": useEncryptionWithMC, "boto3": useBoto3, "boto3-versioned": useBoto3} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			useFeatures(newSession(t, cluster, endpoint, directory, name))
		})
	}
}

// The deployment does not encrypt at rest, so that a search of its files shows what SSE-C itself protects.
func TestCustomerKeysThroughAFailback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{HTTPS: true, ManualFailover: true, NoEncryption: true, PackAgeSeconds: 1})
	var sessions []*session
	for _, name := range []string{"plain", "versioned", "suspended"} {
		sessions = append(sessions, newSession(t, cluster, "", t.TempDir(), name))
	}
	runPhase := func(site topology.Site, phase string) {
		for _, s := range sessions {
			s.endpoint = cluster.GetEndpoints(site)[0]
			s.runEncryptionPhase(phase)
		}
	}
	runPhase(topology.ClusterA, "replicate")
	cluster.WaitUntilDrained()
	cluster.CutLink()
	runPhase(topology.ClusterA, "change_old_primary")
	expectNoSecretOnDisk(t, cluster)
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	runPhase(topology.ClusterB, "change_new_primary")

	cluster.SetLinkRate(1 << 20)
	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	runPhase(topology.ClusterB, "check_pulled")
	cluster.SetLinkRate(0)
	cluster.WaitUntilDrained()
	// Each bucket, on each cluster, has 40 pulled objects and at least 4 groups of three objects with 1, 1 and 7 chunks.
	const minPackedCopyCount = 3 * 2 * (40 + 4*(1+1+7))
	cluster.WaitUntil("the bodies are packed and verified", func() bool {
		var result admin.VerifyResult
		cluster.RequireNoError(json.Unmarshal([]byte(cluster.RunCommand("verify", "--bodies", "--json")), &result))
		return result.Bodies.CopyCount >= minPackedCopyCount
	})
	runPhase(topology.ClusterB, "check_drained")
	runPhase(topology.ClusterA, "check_drained")

	for _, s := range sessions {
		for _, name := range []string{"small", "inline", "large"} {
			cluster.RunCommand("restore", s.bucket, "superseded/"+name, "--epoch", "1", "--to", "restored/superseded/"+name)
		}
		cluster.RunCommand("drain", "undo", "1", "--prefix", s.bucket+"/deleted/")
	}
	runPhase(topology.ClusterB, "check_restored")
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
	expectNoSecretOnDisk(t, cluster)
}

// expectNoSecretOnDisk searches the data directory and the diagnostic output of each node for the customers' keys and for plaintext.
func expectNoSecretOnDisk(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, id := range cluster.ListNodes(topology.ClusterA, topology.ClusterB) {
		files := require.Value(disksearch.ReadFiles(require.Value(cluster.OpenDataFiles(id)), filepath.Dir(cluster.GetSegmentDirectory(id))))
		files["output"] = require.Value(os.ReadFile(cluster.GetLogPath(id)))
		if len(files.FindPaths([]byte("tagged/small"))) == 0 {
			t.Fatalf("the search of node %s finds no object name, so it cannot find a secret", id)
		}
		for _, secret := range []string{firstCustomerKey, secondCustomerKey, plaintextMarker} {
			for _, form := range []string{secret, strings.TrimRight(base64.StdEncoding.EncodeToString([]byte(secret)), "=")} {
				if paths := files.FindPaths([]byte(form)); len(paths) > 0 {
					t.Errorf("node %s has %q in %q", id, form, paths)
				}
			}
		}
	}
}
