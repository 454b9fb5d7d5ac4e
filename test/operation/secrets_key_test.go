//go:build long

package operation

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestRotationOfTheSecretsKeySurvivesAForcedFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	directory := cluster.GetConfig().GetCertificateDirectory()
	manager := issueOperator(t, cluster, "ann", pki.RoleManage)
	managerDirectory := filepath.Join(filepath.Dir(manager.configPath), filepath.Base(directory))
	copyKey := func(source, target string) []byte {
		content := require.Value(os.ReadFile(filepath.Join(source, pki.SecretsKeyFile)))
		cluster.RequireNoError(os.WriteFile(filepath.Join(target, pki.SecretsKeyFile), content, 0o600))
		return content
	}
	makeStep := func(name string) []string { return manager.makeCommand("secrets-key", "rotate", name) }
	var keys []issuedKey
	createUser := func(name string) { keys = append(keys, runJSONCommand[issuedKey](cluster, "user", "create", name)) }
	createUser("before")
	original := copyKey(directory, managerDirectory)

	expectRefusal(t, cluster, "no next key", makeStep("reencrypt")...)
	cluster.RunCommand(makeStep("add")...)
	cluster.RunCommand(makeStep("add")...)
	expectRefusal(t, cluster, "lack key", makeStep("reencrypt")...)
	expectRefusal(t, cluster, "does not encrypt with the next key", makeStep("finish")...)
	if content := copyKey(managerDirectory, directory); strings.Count(string(content), "BEGIN") != 2 {
		t.Errorf("%s has %d keys after a repeated step, expected 2", pki.SecretsKeyFile, strings.Count(string(content), "BEGIN"))
	}

	// The disks of b return to their state before the rotation, and a forced failover starts from that.
	for _, node := range cluster.ListNodes(b) {
		cluster.RequireNoError(cluster.CopyDisk(node))
	}
	expectRefusal(t, cluster, "[b0 b1 b2] are unreachable", makeStep("reencrypt")...)
	cluster.BootCluster(b)
	cluster.WaitUntilHealthy()
	cluster.RunCommand(makeStep("reencrypt")...)
	createUser("lost")
	for _, node := range cluster.ListNodes(b) {
		cluster.RequireNoError(cluster.RollBackDisk(node))
	}
	expectRefusal(t, cluster, "[b0 b1 b2] are unreachable", makeStep("finish")...)
	forceFailoverToStoppedStandby(cluster)
	createUser("forked")
	cluster.BootCluster(a)
	cluster.RequireNoError(cluster.StartCluster(witness))
	cluster.WaitUntilHealthy()
	expectRefusal(t, cluster, "secrets of an older key", makeStep("finish")...)
	cluster.RunCommand(makeStep("reencrypt")...)
	cluster.RunCommand(makeStep("finish")...)
	if content := copyKey(managerDirectory, directory); strings.Contains(string(content), strings.Split(string(original), "\n")[1]) {
		t.Errorf("%s still has the old key", pki.SecretsKeyFile)
	}
	createUser("after")

	// A node starts with only the new key on its current disk, on an empty one, and on one from before the rotation.
	current, wiped, rolledBack := topology.NewNodeID(a, 0), topology.NewNodeID(a, 1), topology.NewNodeID(b, 2)
	cluster.KillNode(current)
	cluster.RequireNoError(cluster.RollBackDisk(rolledBack))
	for _, node := range []topology.NodeID{current, rolledBack} {
		cluster.RequireNoError(cluster.StartNode(node))
	}
	cluster.WaitUntilHealthy()
	cluster.RequireNoError(cluster.WipeNode(wiped))
	cluster.RequireNoError(cluster.StartNode(wiped))
	cluster.WaitUntilHealthy()
	for _, endpoint := range append(cluster.GetEndpoints(a), cluster.GetEndpoints(b)...) {
		for _, key := range keys {
			_, err := newKeyClient(cluster, endpoint, credentials.NewStaticV4(key.ID, key.Secret, "")).ListBuckets(t.Context())
			expectErrorCode(t, "ListBuckets on "+endpoint, err, "")
		}
	}
	waitForAuditEntries(cluster, manager, "ann committed activate_secrets_key", "ann committed reencrypt_secrets")

	cluster.KillNode(current)
	cluster.RequireNoError(os.WriteFile(filepath.Join(directory, pki.SecretsKeyFile), original, 0o600))
	expectRefusal(t, cluster, "lacks key", "user", "create", "outdated")
	expectRefusal(t, cluster, "lacks key", "server", "--node", current.String())
}
