//go:build interop

package interop

import (
	"path/filepath"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// expectLockRefusal runs a client that must fail because of a lock.
func (s *session) expectLockRefusal(program string, arguments ...string) {
	s.t.Helper()
	if output, err := s.tryProgram([]string{"MC_UPDATE=off"}, program, arguments...); err == nil || !strings.Contains(err.Error(), "protected by object lock") {
		s.t.Fatalf("%s %q printed %q with error %v, expected a refusal by object lock", program, arguments, output, err)
	}
}

func useObjectLockWithAWS(s *session) {
	makeCommand := func(operation string, arguments ...string) []string {
		return append([]string{"s3api", operation, "--bucket", s.bucket}, arguments...)
	}
	s.runAWS(makeCommand("create-bucket", "--object-lock-enabled-for-bucket")...)
	s.runAWS(makeCommand("put-object-lock-configuration", "--object-lock-configuration", "ObjectLockEnabled=Enabled,Rule={DefaultRetention={Mode=GOVERNANCE,Days=30}}")...)
	s.expectSubstring(s.runAWS(makeCommand("get-object-lock-configuration")...), `"Days": 30`)
	s.runAWS("s3", "cp", s.getTreePath(replicatedPrefix, largeFile), s.getURL("video"))
	id := strings.TrimSpace(s.runAWS(makeCommand("head-object", "--key", "video", "--query", "VersionId", "--output", "text")...))
	makeVersionCommand := func(operation string, arguments ...string) []string {
		return makeCommand(operation, append(arguments, "--key", "video", "--version-id", id)...)
	}
	s.expectLockRefusal("aws", makeVersionCommand("delete-object")...)
	s.runAWS(makeVersionCommand("put-object-retention", "--retention", "Mode=GOVERNANCE,RetainUntilDate=2200-01-01")...)
	s.expectSubstring(s.runAWS(makeVersionCommand("get-object-retention")...), "2200-01-01T00:00:00")
	s.runAWS(makeVersionCommand("put-object-legal-hold", "--legal-hold", "Status=ON")...)
	s.expectSubstring(s.runAWS(makeVersionCommand("get-object-legal-hold")...), `"ON"`)
	s.expectLockRefusal("aws", makeVersionCommand("delete-object", "--bypass-governance-retention")...)
	s.runAWS(makeVersionCommand("put-object-legal-hold", "--legal-hold", "Status=OFF")...)
	s.runAWS(makeVersionCommand("delete-object", "--bypass-governance-retention")...)
	s.runAWS("s3", "rb", s.getURL())
}

func useObjectLockWithMC(s *session) {
	root, target := s.cluster.GetConfig().Root, "store/"+s.bucket+"/photo"
	s.runMC("alias", "set", "store", s.endpoint, root.AccessKey, root.SecretKey)
	s.runMC("mb", "--with-lock", s.getURL())
	s.runMC("retention", "set", "--default", "GOVERNANCE", "30d", s.getURL())
	s.expectSubstring(s.runMC("retention", "info", "--default", s.getURL()), "30DAYS")
	s.runMC("cp", s.getTreePath(replicatedPrefix, smallFile), target)
	s.expectLockRefusal("mc", "rm", "--versions", "--force", target)
	s.runMC("retention", "set", "GOVERNANCE", "1y", target)
	s.expectSubstring(s.runMC("retention", "info", target), "GOVERNANCE")
	s.runMC("retention", "clear", target)
	s.runMC("legalhold", "set", target)
	s.expectSubstring(s.runMC("legalhold", "info", target), "ON")
	s.expectLockRefusal("mc", "rm", "--versions", "--force", "--bypass", target)
	s.runMC("legalhold", "clear", target)
	s.runMC("cp", "--retention-mode", "GOVERNANCE", "--retention-duration", "1d", s.getTreePath(replicatedPrefix, largeFile), s.getURL("video"))
	s.expectLockRefusal("mc", "rm", "--versions", "--force", "store/"+s.bucket+"/video")
	s.runMC("rm", "--recursive", "--versions", "--force", "--bypass", s.getURL())
	s.runMC("rb", s.getURL())
}

func TestObjectLock(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, devcluster.Options{ManualFailover: true}), t.TempDir()
	createTree(t, filepath.Join(directory, replicatedPrefix))
	endpoint := cluster.GetEndpoints(topology.ClusterA)[0]
	useObjectLockWithAWS(newSession(t, cluster, endpoint, directory, "aws"))
	useObjectLockWithMC(newSession(t, cluster, endpoint, directory, "mc"))

	s := newSession(t, cluster, endpoint, directory, "boto3")
	runPhase := func(phase string) {
		s.runProgram(nil, "python3", filepath.Join("testdata", "boto3_lock.py"), s.bucket, phase)
	}
	runPhase("replicate")
	cluster.WaitUntilDrained()
	cluster.CutLink()
	runPhase("change_old_primary")
	cluster.FailOver(topology.ClusterB)
	s.endpoint = cluster.GetEndpoints(topology.ClusterB)[0]
	runPhase("check_outage")
	cluster.HealLink()
	cluster.WaitUntilDrained()
	runPhase("check_drained")
}
