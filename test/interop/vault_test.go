//go:build interop

package interop

import (
	"bytes"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// vaultPolicy is that of docs/encryption.md.
const vaultPolicy = `path "transit/encrypt/epochstore" { capabilities = ["update"] }
path "transit/decrypt/epochstore" { capabilities = ["update"] }`

// startVault runs a development server with HTTPS. It returns the key that it serves, and a function that runs the vault command as root.
func startVault(t *testing.T, cluster *testcluster.Cluster) (config.MasterKey, func(arguments ...string) string) {
	directory, listener := t.TempDir(), require.Value(net.Listen("tcp", "127.0.0.1:0"))
	require.NoError(t, listener.Close())
	key := config.MasterKey{
		Site: topology.ClusterA, VaultAddress: "https://" + listener.Addr().String(), VaultKey: "epochstore",
		VaultTokenFile: filepath.Join(directory, "token"), VaultCAFile: filepath.Join(directory, "vault-ca.pem"),
	}
	newCommand := func(arguments ...string) *exec.Cmd {
		command := exec.CommandContext(t.Context(), "vault", arguments...)
		command.Env = []string{"HOME=" + directory, "VAULT_ADDR=" + key.VaultAddress, "VAULT_CACERT=" + key.VaultCAFile, "VAULT_TOKEN=root"}
		return command
	}
	server := newCommand("server", "-dev-tls", "-dev-tls-cert-dir", directory, "-dev-root-token-id", "root", "-dev-no-store-token", "-dev-listen-address", listener.Addr().String())
	server.Env = server.Env[:1]
	require.NoError(t, server.Start())
	t.Cleanup(func() { _ = server.Wait() }) // The end of the test has killed it.
	runVault := func(arguments ...string) string {
		output, err := newCommand(arguments...).CombinedOutput()
		if err != nil {
			t.Fatalf("vault %v: %v\n%s", arguments, err, output)
		}
		return string(output)
	}
	cluster.WaitUntil("Vault has a transit engine", func() bool { return newCommand("secrets", "enable", "transit").Run() == nil })
	runVault("write", "-f", "transit/keys/epochstore")
	policyPath := filepath.Join(directory, "policy.hcl")
	require.NoError(t, os.WriteFile(policyPath, []byte(vaultPolicy), 0o600))
	runVault("policy", "write", "epochstore", policyPath)
	require.NoError(t, os.WriteFile(key.VaultTokenFile, []byte(runVault("token", "create", "-policy", "epochstore", "-field", "token")), 0o600))
	return key, runVault
}

// TestMasterKeyMovesToVaultAndRotatesThere needs vault on PATH.
func TestMasterKeyMovesToVaultAndRotatesThere(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	vaultKey, runVault := startVault(t, cluster)
	client, body := cluster.NewClient(cluster.GetEndpoints(topology.ClusterA)[0]), []byte("stored under the key file")
	require.NoError(t, client.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	require.Value(client.PutObject(t.Context(), "photos", "cat", bytes.NewReader(body), int64(len(body)), minio.PutObjectOptions{}))
	waitForVersion := func(version string) {
		cluster.WaitUntil("cluster a uses version "+version, func() bool {
			return strings.Count(cluster.RunCommand("status", "--json"), `/transit/epochstore/`+version+`"`) == len(cluster.ListNodes(topology.ClusterA))
		})
	}
	file := *cluster.GetConfig()
	restartWithKeys := func(keys []config.MasterKey) {
		file.MasterKeys = keys
		require.NoError(t, file.Save())
		cluster.StopCluster(topology.ClusterA)
		cluster.BootCluster(topology.ClusterA)
	}
	fileKeys := file.MasterKeys // That of cluster a is the first.
	restartWithKeys(slices.Concat([]config.MasterKey{vaultKey}, fileKeys))
	waitForVersion("v1")
	runVault("write", "-f", "transit/keys/epochstore/rotate")
	waitForVersion("v2")
	runVault("write", "transit/keys/epochstore/config", "min_decryption_version=2")
	restartWithKeys(slices.Concat([]config.MasterKey{vaultKey}, fileKeys[1:]))
	cluster.WaitUntilHealthy()

	runVault("operator", "seal")
	cluster.WaitUntil("status reports the sealed Vault", func() bool { return strings.Contains(cluster.RunCommand("status"), "Vault is sealed") })
	if read, err := io.ReadAll(require.Value(client.GetObject(t.Context(), "photos", "cat", minio.GetObjectOptions{}))); err != nil || !bytes.Equal(read, body) {
		t.Errorf("read %q with error %v while Vault is sealed, expected %q", read, err, body)
	}
	cluster.KillNode(topology.NewNodeID(topology.ClusterA, 2))
	if _, err := cluster.TryCommand("server", "--node", "a2"); err == nil || !strings.Contains(err.Error(), "is unchanged") || !strings.Contains(err.Error(), "Vault is sealed") {
		t.Errorf("a start ended with %v, expected a refusal that names the sealed Vault", err)
	}
	cluster.StopCluster(topology.ClusterB)
	cluster.BootCluster(topology.ClusterB) // It needs nothing from site a.
}
