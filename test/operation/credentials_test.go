//go:build long

package operation

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// issueOperator returns the --config flag of a new operator, who always trusts the cluster's current authorities.
func issueOperator(t *testing.T, cluster *testcluster.Cluster, name string) string {
	file := *cluster.GetConfig()
	file.CertificateDirectory = filepath.Join(t.TempDir(), name)
	file.Path = filepath.Join(file.CertificateDirectory, config.FileName)
	cluster.RunCommand("certificates", "issue", name, "--dir", file.CertificateDirectory)
	for _, shared := range []string{cluster.GetAuthorityPath(), filepath.Join(cluster.GetConfig().GetCertificateDirectory(), pki.SecretsKeyFile)} {
		require.NoError(t, os.Symlink(shared, filepath.Join(file.CertificateDirectory, filepath.Base(shared))))
	}
	require.NoError(t, file.Save())
	return "--config=" + file.Path
}

func TestOperatorsAreAuditedAndRevoked(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	require.NoError(t, cluster.NewClient(cluster.GetEndpoint()).MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	replaced, ann := issueOperator(t, cluster, "ann"), issueOperator(t, cluster, "ann")
	secret := strings.Split(strings.TrimSpace(cluster.RunCommand("user", "create", "bob", replaced)), "=")[2]
	expectRefusal(t, cluster, "--yes", "purge", "photos", "unconfirmed/")
	cluster.RunCommand("purge", "photos", "bob\n/", "--yes", replaced)
	expectRefusal(t, cluster, "missing", "purge", "missing", "bob/", "--yes")
	cluster.RunCommand("certificates", "revoke", "ann", ann)
	for _, arguments := range [][]string{{"status"}, {"user", "delete", "bob"}, {"purge", "photos", "eve/", "--yes"}} {
		expectRefusal(t, cluster, "certificate is revoked", append(arguments, replaced)...)
	}
	cluster.RunCommand("settings", "--retention", "1h", ann)

	var entries []control.AuditEntry
	output := cluster.RunCommand("audit", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &entries))
	var lines []string
	for _, entry := range entries {
		lines = append(lines, entry.Operator+": "+entry.CommandLine+": "+strings.Fields(entry.Change)[0])
	}
	expected := []string{
		"ann: user create bob: create_user", `ann: purge "photos" "bob\n/": started`,
		`operator: purge "missing" "bob/": started`, `operator: purge "missing" "bob/": failed`,
		"ann: certificates revoke ann: revoke_certificates", "ann: settings --retention=1h0m0s: change_settings",
	}
	if !slices.Equal(lines, expected) || strings.Contains(output, secret) || strings.Contains(output, "ciphertext") {
		t.Errorf("the audit log is %s, expected %q and no secret", output, expected)
	}
}

func TestNodesAuditWhatTheyExecute(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	require.NoError(t, cluster.NewClient(cluster.GetEndpoint()).MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	client := require.Value(admin.Dial(cluster.GetConfig()))
	defer client.Close()
	require.NoError(t, client.PurgePrefix(t.Context(), "photos", "eve/", true))
	expectRefusal(t, cluster, "missing", "restore", "missing", "old", "--epoch", "1", "--to", "new")
	cluster.RunCommand("compact")
	output := cluster.RunCommand("audit")
	for _, expected := range []string{`purge "photos" "eve/" --override-policy: started`, `restore "missing" "old" --epoch=1 --to="new": failed`, "compact: started"} {
		if count := strings.Count(output, expected); count == 0 || count > 2 { // The steps of compact can span two minutes.
			t.Errorf("the audit log has %q %d times:\n%s", expected, count, output)
		}
	}
}

func TestRenewalRevokesTheReplacedCertificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	replaced, ann := issueOperator(t, cluster, pki.Operator), issueOperator(t, cluster, "ann")
	cluster.RunCommand("certificates", "renew")
	expectRefusal(t, cluster, "certificate is revoked", "status", replaced)

	expectRefusal(t, cluster, `no known operator is named "anne"`, "certificates", "revoke", "anne")
	cluster.RunCommand("certificates", "revoke", "anne", "--force", ann)
	cluster.RunCommand("certificates", "revoke", "ann")
	expectRefusal(t, cluster, "certificate is revoked", "status", ann)
	issueOperator(t, cluster, "unaudited")
	cluster.RunCommand("certificates", "revoke", "unaudited")
}

func TestAuthorityAndSecretsKeyRotateInARunningDeployment(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	ann, previousKey := issueOperator(t, cluster, "ann"), require.Value(cluster.GetConfig().LoadSecretsKey())
	cluster.RunCommand("secrets-key", "add")
	expectRefusal(t, cluster, "do not run with secrets key", "secrets-key", "apply")
	cluster.RunCommand("user", "create", "bob")
	expectRefusal(t, cluster, "no next authority", "certificates", "rotate", "reissue")
	cluster.RunCommand("certificates", "rotate", "trust")
	expectRefusal(t, cluster, "has not reissued", "certificates", "rotate", "finish")
	expectRefusal(t, cluster, "being rotated", "certificates", "renew")
	for _, node := range cluster.ListNodes(topology.Clusters[:]...) {
		cluster.KillNode(node)
		cluster.RequireNoError(cluster.StartNode(node))
	}
	cluster.WaitUntilHealthy()
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, func(random *rand.Rand) (topology.Site, int) { return a, random.IntN(3) })
	cluster.RunCommand("certificates", "rotate", "reissue")
	cluster.RunCommand("user", "list", ann)
	cluster.RunCommand("certificates", "rotate", "finish")
	expectRefusal(t, cluster, "unknown authority", "status", ann)
	cluster.WaitUntil("a node closes the connections of the previous authority", func() bool {
		return bytes.Contains(require.Value(os.ReadFile(cluster.GetLogPath(topology.NewNodeID(a, 0)))), []byte("no longer trusted"))
	})

	cluster.RunCommand("secrets-key", "apply")
	load.finish()
	load.expectNoFailure(t)
	path := filepath.Join(t.TempDir(), "control.gz")
	cluster.RunCommand("control", "backup", path)
	backup := require.Value(control.ReadBackup(bytes.NewReader(require.Value(os.ReadFile(path))), cluster.GetConfig().DeploymentID))
	for _, name := range []string{control.RootUserName, "bob"} {
		key := backup.ListAccessKeys(backup.FindUser(name).ID)[0]
		if _, err := previousKey.Decrypt(key.ID, key.Ciphertext); err == nil {
			t.Errorf("the previous key decrypts the secret of %s", name)
		}
	}
}
