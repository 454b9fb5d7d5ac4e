//go:build long

package operation

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// namedOperator has a host of its own, with neither ca.key nor the root user's secret.
type namedOperator struct {
	pki.OperatorIdentity
	configPath string
}

func issueOperator(t *testing.T, cluster *testcluster.Cluster, name string, role pki.Role) namedOperator {
	t.Helper()
	source, host := cluster.GetConfig().GetCertificateDirectory(), t.TempDir()
	target := filepath.Join(host, filepath.Base(source))
	identity := runJSONCommand[pki.OperatorIdentity](cluster, "certificates", "issue", name, "--role", string(role), "--dir", target)
	for path, directory := range map[string]string{pki.GetAuthorityPath(source): target, filepath.Join(source, "..", "witness.toml"): host} {
		content, err := os.ReadFile(path)
		cluster.RequireNoError(err)
		cluster.RequireNoError(os.WriteFile(filepath.Join(directory, filepath.Base(path)), content, 0o600))
	}
	return namedOperator{identity, filepath.Join(host, "witness.toml")}
}

func (o namedOperator) makeCommand(arguments ...string) []string {
	return append(arguments, "--config", o.configPath)
}

// waitForAuditEntries takes descriptions of the form "ACTOR OUTCOME ACTION".
func waitForAuditEntries(cluster *testcluster.Cluster, reader namedOperator, descriptions ...string) (auditLog controlrpc.AuditLog) {
	for _, description := range descriptions {
		cluster.WaitUntil("the audit log has "+description, func() bool {
			auditLog = runJSONCommand[controlrpc.AuditLog](cluster, reader.makeCommand("audit")...)
			return slices.ContainsFunc(auditLog.Entries, func(e control.AuditEntry) bool {
				return fmt.Sprint(e.Operator+e.User, " ", e.Outcome, " ", e.Action) == description && e.Address != ""
			})
		})
	}
	return auditLog
}

// forceFailoverAfterRestart promotes b, whose nodes have restarted, and so need the operator to accept the date of their state.
func forceFailoverAfterRestart(cluster *testcluster.Cluster, flags ...string) {
	arguments := append([]string{"failover", "--to", "b", "--force", "--confirm-stopped", "a"}, flags...)
	_, refusal := cluster.TryCommand(arguments...)
	_, date, _ := strings.Cut(fmt.Sprint(refusal), "--accept-state-from ")
	cluster.RunCommand(append(arguments, "--accept-state-from", strings.TrimSpace(date))...)
}

func TestRolesLimitOperatorsAndEveryCommandIsAudited(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	cluster.RequireNoError(cluster.NewClient(cluster.GetEndpoints(a)[0]).MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	observer, responder := issueOperator(t, cluster, "ann", pki.RoleObserve), issueOperator(t, cluster, "bob", pki.RoleFailover)
	manager, destroyer := issueOperator(t, cluster, "cat", pki.RoleManage), issueOperator(t, cluster, "dan", pki.RoleDestroy)
	for _, arguments := range [][]string{{"status"}, {"user", "list"}, {"verify"}} {
		cluster.RunCommand(observer.makeCommand(arguments...)...)
	}
	for _, step := range []struct {
		refused, permitted namedOperator
		arguments          []string
	}{
		{observer, responder, []string{"allow-stale-reads", "b"}},
		{observer, responder, []string{"switchover", "--to", "b"}},
		{responder, manager, []string{"bucket", "set", "photos", "--durability", "both-clusters"}},
		{manager, destroyer, []string{"purge", "photos", "secret-name/", "--override-policy", "--yes"}},
	} {
		expectRefusal(t, cluster, "needs the role "+string(step.permitted.Role), step.refused.makeCommand(step.arguments...)...)
		cluster.RunCommand(step.permitted.makeCommand(step.arguments...)...)
	}
	expectRefusal(t, cluster, "still owns", manager.makeCommand("user", "delete", "root")...)
	key := runJSONCommand[issuedKey](cluster, "user", "rotate", "root")

	auditLog := waitForAuditEntries(cluster, observer, "root committed create_bucket", "ann refused allow_stale_reads", "bob started allow_stale_reads",
		"ann refused begin_epoch", "bob committed begin_epoch", "bob refused set_bucket_durability", "cat committed set_bucket_durability",
		"cat refused purge", "dan started purge", "cat refused delete_user", "operator committed add_access_key")
	if text := fmt.Sprint(auditLog); strings.Contains(text, key.Secret) || strings.Contains(text, "secret-name") || !strings.Contains(text, "override_policy=true") {
		t.Errorf("the audit log is %s, expected the purge's flag, and neither its prefix nor a secret key", text)
	}
}

func TestFailedBucketChangesAreAuditedUpToALimitForEachUser(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	file := *cluster.GetConfig()
	file.S3.TrustedProxies = nil // As "init" writes it.
	cluster.RequireNoError(file.Save())
	cluster.KillNode(topology.NewNodeID(a, 0))
	cluster.BootCluster(a)
	cluster.WaitUntilHealthy()
	endpoint, reader := cluster.GetEndpoints(a)[0], issueOperator(t, cluster, "reader", pki.RoleObserve)
	root := cluster.NewClient(endpoint)
	cluster.RequireNoError(root.MakeBucket(t.Context(), "photos", minio.MakeBucketOptions{}))
	key := runJSONCommand[issuedKey](cluster, "user", "create", "ann")
	stranger := newKeyClient(cluster, endpoint, credentials.NewStaticV4(key.ID, key.Secret, ""))
	expectErrorCode(t, "PutObject", uploadText(t, stranger, "photos", "cat"), "AccessDenied")
	for range 3 {
		expectErrorCode(t, "PutBucketVersioning", stranger.EnableVersioning(t.Context(), "photos"), "AccessDenied")
	}
	for index := range 100 {
		expectErrorCode(t, "DeleteBucket", stranger.RemoveBucket(t.Context(), fmt.Sprint("missing-", index)), "NoSuchBucket")
	}
	cluster.RequireNoError(uploadText(t, root, "photos", "cat"))
	expectErrorCode(t, "DeleteBucket", root.RemoveBucket(t.Context(), "photos"), "BucketNotEmpty")

	counts := map[string]int{}
	for _, entry := range waitForAuditEntries(cluster, reader, "ann refused PutBucketVersioning", "root refused DeleteBucket").Entries {
		if entry.User == "ann" {
			counts[entry.Action]++
		}
	}
	// The requests may span two windows of a minute.
	if counts["PutObject"] > 0 || counts["PutBucketVersioning"] > 2 || counts["DeleteBucket"] < 19 || counts["DeleteBucket"] > 40 {
		t.Errorf("the entries of user ann are %v, expected none for an object, one for equal requests, and 20 in each window", counts)
	}

	cluster.StopCluster(b)
	cluster.KillNode(topology.NewNodeID(witness, 0))
	if err := root.MakeBucket(t.Context(), "videos", minio.MakeBucketOptions{}); err == nil {
		t.Error("CreateBucket succeeded without a quorum")
	}
	waitForAuditEntries(cluster, reader, "root failed CreateBucket")
}

func TestStatusAnnouncesTheExpiryOfAnOperatorCertificate(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	hasWarning := func() bool {
		output, _ := cluster.TryCommand("status", "--json")
		return strings.Contains(output, "OperatorCertificateExpiring")
	}
	lifetime := control.CertificateWarningPeriod + 3*time.Second
	cluster.RunCommand("certificates", "issue", "ann", "--lifetime", lifetime.String(), "--dir", t.TempDir())
	cluster.WaitUntil("status warns", hasWarning)
	// This certificate is issued as during an outage.
	_, err := cluster.GetConfig().IssueOperatorCertificate(t.TempDir(), "ann", pki.RoleObserve, 2*lifetime)
	cluster.RequireNoError(err)
	cluster.RunCommand("certificates", "register")
	cluster.WaitUntil("the warning ends", func() bool { return !hasWarning() })
	waitForAuditEntries(cluster, issueOperator(t, cluster, "reader", pki.RoleObserve), "operator committed register_certificates")
}

func TestRevocationsAndAuditEntriesSurviveAForcedFailover(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	replaced, rotated := issueOperator(t, cluster, "ann", pki.RoleManage), issueOperator(t, cluster, "ann", pki.RoleManage)
	revokedOnA, revokedOnB := issueOperator(t, cluster, "bob", pki.RoleManage), issueOperator(t, cluster, "cat", pki.RoleManage)
	dialOperator := func(file *config.File, err error) *operator.Operator {
		cluster.RequireNoError(err)
		client, err := operator.Dial(file)
		cluster.RequireNoError(err)
		t.Cleanup(func() { _ = client.Close() })
		return client
	}
	expectRefusalOnEveryNode := func(client *operator.Operator) {
		t.Helper()
		for _, node := range cluster.GetConfig().GetNodes() {
			cluster.WaitUntil(fmt.Sprint("node ", node.ID, " refuses the certificate"), func() bool {
				_, err := client.GetReport(t.Context(), node.ID, 0)
				return errors.Is(err, transport.ErrNotAuthorized)
			})
		}
	}

	connected := dialOperator(config.Load(replaced.configPath))
	_, err := connected.Refresh(t.Context())
	cluster.RequireNoError(err)
	expectRefusal(t, cluster, "check the spelling", "certificates", "revoke", "anne")
	expectRefusal(t, cluster, "runs this command", "certificates", "revoke", pki.Operator)
	cluster.RunCommand("certificates", "revoke", "--serial", replaced.Serial)
	for _, node := range cluster.GetConfig().GetNodes() {
		if _, err := connected.GetReport(t.Context(), node.ID, 0); !errors.Is(err, transport.ErrNotAuthorized) {
			t.Errorf("node %s answered an open connection of a revoked certificate with %v", node.ID, err)
		}
	}

	// Cluster b misses one revocation, and a misses two.
	cluster.StopCluster(b)
	cluster.RunCommand("certificates", "revoke", "bob")
	cluster.StopCluster(a)
	cluster.KillNode(topology.NewNodeID(witness, 0))
	cluster.BootCluster(b)
	cluster.RunCommand(rotated.makeCommand("allow-stale-reads", "b")...)
	cluster.StopCluster(b)
	cluster.BootCluster(b)
	waitForAuditEntries(cluster, rotated, "ann started allow_stale_reads")
	forceFailoverAfterRestart(cluster, rotated.makeCommand()...)
	cluster.RunCommand("certificates", "revoke", "cat")
	cluster.RunCommand(rotated.makeCommand("certificates", "revoke", pki.Operator)...)

	cluster.BootCluster(a)
	cluster.RequireNoError(cluster.StartCluster(witness))
	for _, revoked := range []namedOperator{replaced, revokedOnA, revokedOnB} {
		expectRefusalOnEveryNode(dialOperator(config.Load(revoked.configPath)))
	}
	expectRefusalOnEveryNode(dialOperator(cluster.GetConfig(), nil))
	for _, arguments := range [][]string{{"status"}, {"user", "rotate", "root"}, {"user", "delete", "root"}} {
		expectRefusal(t, cluster, "is revoked", arguments...)
	}
	auditLog := waitForAuditEntries(cluster, rotated, "ann started allow_stale_reads", "ann started start_control_group", "bob refused request")
	for _, name := range []string{replaced.Serial, "bob", "cat", pki.Operator} {
		if !slices.ContainsFunc(auditLog.Entries, func(e control.AuditEntry) bool {
			return e.Action == "revoke_certificates" && strings.Contains(e.Arguments, name)
		}) {
			t.Errorf("the audit log lacks the revocation of %s: %+v", name, auditLog)
		}
	}
}

func TestRotationOfTheAuthorityWaitsForEveryMember(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{})
	load := startLoad(t, cluster, cluster.NewDriver(a), nil, routeToLastNode)
	file, err := config.Load(issueOperator(t, cluster, "ann", pki.RoleObserve).configPath)
	cluster.RequireNoError(err)
	outdated, err := operator.Dial(file)
	cluster.RequireNoError(err)
	defer outdated.Close()
	callNode := func() error {
		_, err := outdated.GetReport(t.Context(), topology.NewNodeID(a, 0), 0)
		return err
	}
	cluster.RequireNoError(callNode())
	// All nodes share one certificate directory, and each reloads it within a second.
	runStep := func(name string) {
		cluster.WaitUntil("step "+name+" succeeds", func() bool {
			_, err := cluster.TryCommand("certificates", "rotate", name)
			return err == nil
		})
	}
	expectRefusal(t, cluster, "no rotation", "certificates", "rotate", "reissue")
	runStep("trust")
	expectRefusal(t, cluster, "in progress", "certificates", "renew")
	expectRefusal(t, cluster, "a certificate of the next authority", "certificates", "rotate", "finish")
	runStep("reissue")
	away := topology.NewNodeID(b, 1)
	cluster.KillNode(away)
	expectRefusal(t, cluster, away.String(), "certificates", "rotate", "finish")
	cluster.BootCluster(b)
	cluster.RequireNoError(callNode())
	runStep("finish")
	runStep("check")
	cluster.WaitUntil("the connection of the old authority is closed", func() bool { return callNode() != nil })
	load.waitForWrites()
	load.finish()
	cluster.CheckHistory(load.Driver)
}
