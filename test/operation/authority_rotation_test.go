//go:build long

package operation

import (
	"errors"
	"os"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

// runRotationStep repeats step until every node has reloaded the files of the previous one.
func runRotationStep(cluster *testcluster.Cluster, step string) {
	cluster.WaitUntil("step "+step+" succeeds", func() bool {
		_, err := cluster.TryCommand("certificates", "rotate", step)
		return err == nil
	})
}

func TestRotationOfTheAuthorityWaitsForTheS3Certificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{HTTPS: true, ManualFailover: true, ShardCount: 1})
	certificatePath, keyPath := pki.GetPaths(cluster.GetConfig().GetCertificateDirectory(), "s3")
	oldFiles := map[string][]byte{certificatePath: require.Value(os.ReadFile(certificatePath)), keyPath: require.Value(os.ReadFile(keyPath))}
	runRotationStep(cluster, "trust")
	runRotationStep(cluster, "reissue")
	for path, content := range oldFiles { // As if the new files were not copied to the nodes.
		cluster.RequireNoError(os.WriteFile(path, content, 0o600))
	}
	var violation error
	cluster.WaitUntil("step finish succeeds or names the S3 certificate", func() bool {
		_, err := cluster.TryCommand("certificates", "rotate", "finish")
		if err == nil {
			violation = errors.New("step finish succeeded while the nodes have the S3 certificate of the old authority, expected a refusal")
		}
		return err == nil || strings.Contains(err.Error(), "S3 certificate")
	})
	knownbug.ExpectFailure(t, "runbook-05", violation)
}

func TestCertificateOfTheOldAuthorityDoesNotSuppressAnExpiryWarning(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true, ShardCount: 1})
	issueCertificate := func(name string, lifetime time.Duration) {
		cluster.RunCommand("certificates", "issue", name, "--lifetime", lifetime.String(), "--dir", t.TempDir())
	}
	issueCertificate("annika", 365*24*time.Hour)
	runRotationStep(cluster, "trust")
	runRotationStep(cluster, "reissue")
	for _, name := range []string{"annika", "bertil"} { // The warning for the second is due no earlier than that for the first.
		issueCertificate(name, control.CertificateWarningPeriod+3*time.Second)
	}
	runRotationStep(cluster, "finish")
	var status string
	cluster.WaitUntil("status warns of the certificate of bertil", func() bool {
		status, _ = cluster.TryCommand("status")
		return strings.Contains(status, "bertil")
	})
	var violation error
	if !strings.Contains(status, "annika") {
		violation = errors.New("status does not name annika, whose only valid certificate expires within the warning period")
	}
	knownbug.ExpectFailure(t, "runbook-11", violation)
}
