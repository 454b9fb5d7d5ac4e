package protocol

import (
	"fmt"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	modeHeader, untilHeader  = "x-amz-object-lock-mode", "x-amz-object-lock-retain-until-date"
	holdHeader, bypassHeader = "x-amz-object-lock-legal-hold", "x-amz-bypass-governance-retention"
	statusHeader             = "x-amz-replication-status"

	earlyDate, lateDate = "2200-01-01T00:00:00.000Z", "2300-01-01T00:00:00.000Z"
)

// formatLockConfiguration takes the children of DefaultRetention, or "".
func formatLockConfiguration(rule string) string {
	if rule != "" {
		rule = "<Rule><DefaultRetention>" + rule + "</DefaultRetention></Rule>"
	}
	return "<ObjectLockConfiguration><ObjectLockEnabled>Enabled</ObjectLockEnabled>" + rule + "</ObjectLockConfiguration>"
}

func formatRetention(mode, date string) string {
	return fmt.Sprintf("<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", mode, date)
}

func formatLegalHold(status string) string {
	return "<LegalHold><Status>" + status + "</Status></LegalHold>"
}

func formatDateAfter(period time.Duration) string {
	return time.Now().Add(period).UTC().Format(time.RFC3339Nano)
}

// withLockedBucket creates another bucket.
func (c client) withLockedBucket() client {
	c.bucket += "-locked"
	c.send("PUT", "", "", "x-amz-bucket-object-lock-enabled", "true").expectStatus(200)
	return c
}

// putVersion returns the target of the new version.
func (c client) putVersion(key string, headers ...string) string {
	return key + "?versionId=" + c.putObject(key, "content", headers...).getVersionID()
}

func checkLockConfiguration(c client) {
	null := "old?versionId=null"
	c.putObject("old", "content", holdHeader, "OFF")
	c.send("GET", "?object-lock", "").expectError(404, "ObjectLockConfigurationNotFoundError")
	c.send("PUT", "key", "content", holdHeader, "ON").expectError(400, "InvalidRequest")
	c.send("PUT", "old?legal-hold", formatLegalHold("ON")).expectError(400, "InvalidRequest")
	c.send("GET", "old?retention", "").expectError(400, "InvalidRequest")
	c.send("PUT", "", "", "x-amz-bucket-object-lock-enabled", "true").expectError(409, "BucketAlreadyOwnedByYou")
	c.send("PUT", "?object-lock", formatLockConfiguration("")).expectError(409, "InvalidBucketState")
	c.setVersioning("Enabled").expectStatus(200)
	for rule, code := range map[string]string{
		"<Mode>GOVERNANCE</Mode><Days>1</Days><Years>1</Years>": "MalformedXML",
		"<Mode>GOVERNANCE</Mode>":                               "MalformedXML",
		"<Mode>governance</Mode><Days>1</Days>":                 "MalformedXML",
		"<Mode>GOVERNANCE</Mode><Days>0</Days>":                 "InvalidRetentionPeriod",
		"<Mode>GOVERNANCE</Mode><Years>101</Years>":             "InvalidRetentionPeriod",
	} {
		c.send("PUT", "?object-lock", formatLockConfiguration(rule)).expectError(400, code)
	}
	c.send("PUT", "?object-lock", formatLockConfiguration("<Mode>GOVERNANCE</Mode><Days>2</Days>")).expectStatus(200)
	c.withNode(topology.ClusterB, 1).send("GET", "?object-lock", "").expectTexts("Mode", "GOVERNANCE").expectTexts("Days", "2")
	if buckets := c.cluster.RunCommand("bucket", "list"); !regexp.MustCompile(`(?m)^` + c.bucket + `\s.*\son\s+GOVERNANCE 2d$`).MatchString(buckets) {
		c.t.Errorf("bucket list lacks the object lock and the default retention of bucket %s:\n%s", c.bucket, buckets)
	}
	c.setVersioning("Suspended").expectError(409, "InvalidBucketState")

	video := c.createUpload("video", holdHeader, "ON")
	video.putPart(1, "part")
	video.completeWith(video.parts).expectStatus(200)
	c.putObject("photo", "content")
	c.send("PUT", "copy", "", "x-amz-copy-source", c.bucket+"/video").expectStatus(200)
	for key, hold := range map[string]string{"video": "ON", "photo": "", "copy": ""} {
		read := c.send("HEAD", key, "").expectHeader(modeHeader, "GOVERNANCE").expectHeader(holdHeader, hold)
		modifiedAt, _ := time.Parse(time.RFC1123, read.header.Get("Last-Modified"))
		if until, err := time.Parse(time.RFC3339, read.header.Get(untilHeader)); err != nil || (until.Sub(modifiedAt)-48*time.Hour).Abs() > time.Minute {
			c.t.Errorf("key %s of %v is retained until %v with error %v, expected 2 days", key, modifiedAt, until, err)
		}
	}
	c.send("HEAD", c.putVersion("stated", modeHeader, "COMPLIANCE", untilHeader, lateDate), "").expectHeader(modeHeader, "COMPLIANCE").expectHeader(untilHeader, lateDate)
	c.send("PUT", "?object-lock", formatLockConfiguration("")).expectStatus(200)
	c.send("DELETE", c.putVersion("unlocked"), "").expectStatus(204)

	c.send("GET", "old?retention", "").expectError(404, "NoSuchObjectLockConfiguration")
	c.send("PUT", "old?legal-hold", formatLegalHold("ON")).expectStatus(200)
	c.send("DELETE", "old", "").expectStatus(204)
	c.send("DELETE", null, "").expectDenial()
	c.send("DELETE", "o?purge", "").expectError(409, "InvalidBucketState")
	if output, err := c.cluster.TryCommand("purge", c.bucket, "o", "--yes", "--override-policy"); err == nil || !strings.Contains(output+err.Error(), "object lock") {
		c.t.Errorf("purge printed %q with error %v, expected a refusal", output, err)
	}
	c.send("GET", null, "").expectStatus(200).expectBody("content")
}

func checkRetention(c client) {
	c = c.withLockedBucket()
	c.send("PUT", "key", "content", modeHeader, "GOVERNANCE").expectError(400, "InvalidArgument")
	c.send("PUT", "key", "content", modeHeader, "GOVERNANCE", untilHeader, "tomorrow").expectError(400, "InvalidArgument")
	c.send("PUT", "key", "content", modeHeader, "GOVERNANCE", untilHeader, "2020-01-01T00:00:00Z").expectError(400, "InvalidRequest")
	version := c.putVersion("key", modeHeader, "GOVERNANCE", untilHeader, earlyDate)
	retention, before := version+"&retention", c.send("HEAD", version, "")
	c.send("PUT", retention, formatRetention("governance", lateDate)).expectError(400, "MalformedXML")
	c.send("PUT", retention, formatRetention("GOVERNANCE", lateDate)).expectStatus(200).expectHeader(statusHeader, "COMPLETED")
	c.withNode(topology.ClusterB, 0).send("GET", retention, "").expectTexts("RetainUntilDate", lateDate)
	c.send("HEAD", version, "").expectHeader("Last-Modified", before.header.Get("Last-Modified"))
	c.send("DELETE", version, "").expectDenial()
	for _, weaker := range []string{formatRetention("GOVERNANCE", earlyDate), "<Retention/>", formatRetention("COMPLIANCE", lateDate)} {
		c.send("PUT", retention, formatRetention("GOVERNANCE", lateDate)).expectStatus(200)
		c.send("PUT", retention, weaker).expectDenial()
		c.send("PUT", retention, weaker, bypassHeader, "true").expectStatus(200)
	}
	for _, weaker := range []string{formatRetention("COMPLIANCE", earlyDate), "<Retention/>", formatRetention("GOVERNANCE", lateDate)} {
		c.send("PUT", retention, weaker, bypassHeader, "true").expectDenial()
	}
	c.send("DELETE", version, "", bypassHeader, "true").expectDenial()

	governed := c.putObject("key", "content", modeHeader, "GOVERNANCE", untilHeader, lateDate).getVersionID()
	const format = "<Object><Key>key</Key><VersionId>%s</VersionId></Object>"
	both := "<Delete>" + fmt.Sprintf(format+format, governed, before.getVersionID()) + "</Delete>"
	c.send("POST", "?delete", both).expectTexts("Code", "AccessDenied", "AccessDenied")
	c.send("POST", "?delete", both, bypassHeader, "true").expectTexts("Code", "AccessDenied")
	c.send("GET", "?versions", "").expectTexts("VersionId", before.getVersionID())

	marker := "key?versionId=" + c.send("DELETE", "key", "").expectStatus(204).getVersionID()
	c.send("PUT", marker+"&retention", formatRetention("GOVERNANCE", lateDate)).expectError(405, "MethodNotAllowed")
	c.send("PUT", "key?retention", formatRetention("GOVERNANCE", lateDate)).expectError(404, "NoSuchKey")
	c.send("DELETE", marker, "").expectStatus(204)

	until := time.Now().Add(3 * time.Second)
	brief := c.putVersion("brief", modeHeader, "COMPLIANCE", untilHeader, until.UTC().Format(time.RFC3339Nano))
	c.cluster.WaitUntil("the retention has ended", func() bool { return c.send("DELETE", brief, "").status == 204 })
	if remaining := time.Until(until); remaining > time.Millisecond {
		c.t.Errorf("the version was removed %v before the end of its retention", remaining)
	}
}

func checkLegalHold(c client) {
	c = c.withLockedBucket()
	version := c.putVersion("key")
	hold := version + "&legal-hold"
	c.send("GET", hold, "").expectError(404, "NoSuchObjectLockConfiguration")
	c.send("PUT", hold, formatLegalHold("on")).expectError(400, "MalformedXML")
	c.send("PUT", "key?legal-hold", formatLegalHold("ON")).expectStatus(200)
	c.send("PUT", "key?tagging", tagDocument).expectStatus(200)
	c.send("PUT", "key", "", "x-amz-copy-source", c.bucket+"/key", "x-amz-metadata-directive", "REPLACE").expectStatus(200)
	c.send("HEAD", "key", "").expectHeader(holdHeader, "")
	c.send("GET", hold, "").expectTexts("Status", "ON")
	c.send("DELETE", version, "", bypassHeader, "true").expectDenial()
	c.send("PUT", hold, formatLegalHold("OFF")).expectStatus(200)
	c.send("GET", hold, "").expectTexts("Status", "OFF")
	c.send("DELETE", version, "").expectStatus(204)
	c.send("PUT", hold, formatLegalHold("ON")).expectError(404, "NoSuchVersion")
}

func checkLockPermissions(c client) {
	c = c.withLockedBucket()
	guest := c.withUser(issueKey(c.cluster, "create", "lock-guest"))
	c.send("PUT", "?acl", "", "x-amz-grant-full-control", "id="+guest.user.ID).expectStatus(200)
	guest.send("PUT", "key", "content", holdHeader, "ON").expectDenial()
	guest.send("POST", "key?uploads", "", modeHeader, "COMPLIANCE", untilHeader, lateDate).expectDenial()
	guest.putObject("key", "content")
	guest.send("PUT", "key?legal-hold", formatLegalHold("ON")).expectDenial()
	c.send("PUT", "key?legal-hold", formatLegalHold("ON")).expectStatus(200)
	guest.expectObject("key", "content").expectHeader(holdHeader, "")

	allowance := formatStatement("Allow", guest.user.ID, "PutObjectRetention PutObjectLegalHold GetObjectLegalHold", "/*", "")
	const tenDays = 240 * time.Hour
	for _, condition := range []string{
		`"NumericGreaterThan": {"s3:object-lock-remaining-retention-days": 10}`,
		`"DateGreaterThan": {"s3:object-lock-retain-until-date": "` + formatDateAfter(tenDays) + `"}`,
		`"StringEquals": {"s3:object-lock-mode": "COMPLIANCE"}`,
	} {
		c.setPolicy(allowance, formatStatement("Deny", "*", "PutObjectRetention", "/*", condition))
		permitted, denied := formatDateAfter(tenDays-time.Hour), formatDateAfter(tenDays+time.Hour)
		guest.send("PUT", "new", "content", modeHeader, "COMPLIANCE", untilHeader, denied).expectDenial()
		guest.putObject("new", "content", modeHeader, "GOVERNANCE", untilHeader, permitted)
		guest.putObject("new", "content")
		guest.send("PUT", "new?retention", formatRetention("COMPLIANCE", denied)).expectDenial()
		guest.send("PUT", "new?retention", formatRetention("GOVERNANCE", permitted)).expectStatus(200)
	}
	c.setPolicy(allowance, formatStatement("Deny", "*", "PutObjectLegalHold", "/*", `"StringEquals": {"s3:object-lock-legal-hold": "OFF"}`))
	guest.send("PUT", "key?legal-hold", formatLegalHold("ON")).expectStatus(200)
	guest.send("PUT", "key?legal-hold", formatLegalHold("OFF")).expectDenial()
	guest.expectObject("key", "content").expectHeader(holdHeader, "ON")
}

// prepareLockCases is prepareOperationCases for a bucket with object lock.
func prepareLockCases(c client) []operationCase {
	version, bypass := c.putVersion("key"), []string{bypassHeader, "true"}
	return []operationCase{
		{"PutObjectLockConfiguration", "PutBucketObjectLockConfiguration", "PUT", "?object-lock", formatLockConfiguration(""), nil},
		{"PutObjectLegalHold", "PutObjectLegalHold", "PUT", "key?legal-hold", formatLegalHold("OFF"), nil},
		{"GetObjectLegalHold", "GetObjectLegalHold", "GET", version + "&legal-hold", "", nil},
		{"PutObjectRetention", "PutObjectRetention", "PUT", version + "&retention", formatRetention("GOVERNANCE", lateDate), nil},
		{"PutObjectRetention", "PutObjectRetention BypassGovernanceRetention", "PUT", "key?retention", formatRetention("GOVERNANCE", earlyDate), bypass},
		{"GetObjectRetention", "GetObjectRetention", "GET", "key?retention", "", nil},
		{"DeleteObject", "DeleteObjectVersion BypassGovernanceRetention", "DELETE", version, "", bypass},
		{"PutObject", "PutObject PutObjectRetention PutObjectLegalHold", "PUT", "new", "content", []string{modeHeader, "GOVERNANCE", untilHeader, lateDate, holdHeader, "ON"}},
	}
}

func TestLocksAcrossAFailback(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	unlocked := newClient(t, cluster)
	unlocked.setVersioning("Enabled").expectStatus(200)
	old := unlocked.withLockedBucket()
	held, removed := old.putVersion("held"), old.putVersion("removed")
	marker := "hidden?versionId=" + old.send("DELETE", "hidden", "").getVersionID()
	cluster.WaitUntilDrained()
	cluster.CutLink()
	old.send("PUT", held+"&legal-hold", formatLegalHold("ON")).expectStatus(200).expectHeader(statusHeader, "PENDING")
	old.send("DELETE", removed, "").expectStatus(204)
	unshipped := old.putVersion("unshipped", modeHeader, "COMPLIANCE", untilHeader, lateDate)
	unlocked.send("PUT", "?object-lock", formatLockConfiguration("")).expectStatus(503)
	unlocked.send("DELETE", "key?purge", "").expectStatus(200) // The refusal had no effect.
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)

	promoted := old.withNode(topology.ClusterB, 0)
	for _, version := range []string{held, unshipped} {
		promoted.send("DELETE", version, "").expectError(503, "SlowDown")
	}
	promoted.send("PUT", removed+"&legal-hold", formatLegalHold("ON")).expectError(503, "SlowDown")
	promoted.send("DELETE", marker, "").expectStatus(204)
	promoted.send("DELETE", "held", "").expectStatus(204)
	promoted.send("DELETE", promoted.putVersion("held"), "").expectStatus(204)
	selfCopy := "removed?versionId=" + promoted.send("PUT", "removed", "", "x-amz-copy-source", old.bucket+"/removed", "x-amz-metadata-directive", "REPLACE").expectStatus(200).getVersionID()
	promoted.send("PUT", "removed?legal-hold", formatLegalHold("ON")).expectError(503, "SlowDown")
	promoted.send("PUT", selfCopy+"&legal-hold", formatLegalHold("ON")).expectStatus(200)
	fresh := promoted.putVersion("fresh")
	promoted.send("PUT", "fresh?legal-hold", formatLegalHold("ON")).expectStatus(200)
	cluster.BootCluster(topology.ClusterA)
	cluster.HealLink()
	cluster.WaitUntilDrained()

	for _, version := range []string{held, unshipped, selfCopy, fresh} {
		promoted.send("DELETE", version, "").expectDenial()
	}
	promoted.send("PUT", removed+"&legal-hold", formatLegalHold("ON")).expectError(404, "NoSuchVersion")
	if report := cluster.RunCommand("drain-report", "1", "--list"); !strings.Contains(report, "applied\tedit\theaders\t-\t"+old.bucket+"/held") {
		t.Errorf("the drain report lacks the applied lock edit:\n%s", report)
	}
	if inspection := cluster.RunCommand("inspect", old.bucket, "unshipped"); strings.Count(inspection, "COMPLIANCE until 2300-01-01") != 2 {
		t.Errorf("inspect does not show the retention on both clusters:\n%s", inspection)
	}
	cluster.RunCommand("verify")
	cluster.RunCommand("verify", "--quick")
}

func TestForcedFailoverKeepsObjectLock(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	old := newClient(t, cluster)
	old.setVersioning("Enabled").expectStatus(200)
	old.send("PUT", "?object-lock", formatLockConfiguration("<Mode>COMPLIANCE</Mode><Years>1</Years>")).expectStatus(200)
	cluster.CutLink()
	version := old.putVersion("key")
	cluster.StopCluster(topology.ClusterA)
	cluster.StopCluster(topology.Witness)
	cluster.RunCommand("failover", "--to", "b", "--force", "--confirm-stopped", "a,witness")
	cluster.RequireNoError(cluster.WaitUntilWritable(cluster.NewContext(), topology.ClusterB))

	promoted := old.withNode(topology.ClusterB, 0)
	promoted.send("DELETE", "k?purge", "").expectError(409, "InvalidBucketState")
	promoted.send("DELETE", version, "").expectError(503, "SlowDown")
	promoted.send("DELETE", promoted.putVersion("key"), "").expectDenial()
	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	cluster.RequireNoError(cluster.StartCluster(topology.Witness))
	cluster.WaitUntilDrained()
	cluster.WaitUntil("the version is settled", func() bool { return promoted.send("DELETE", version, "").status != 503 })
	promoted.send("GET", version, "").expectStatus(200).expectHeader(modeHeader, "COMPLIANCE")
}

func TestClockOfOneSiteEndsNoRetention(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	c := newClient(t, cluster).withLockedBucket()
	// The offset is too small for the correction of a write's date.
	const offset = 4*time.Minute + 30*time.Second
	version := c.putVersion("key", modeHeader, "COMPLIANCE", untilHeader, formatDateAfter(offset-10*time.Second))
	cluster.SetClockOffset(topology.ClusterA, offset)
	cluster.WaitUntil("the node's clock has passed the retention", func() bool {
		return c.send("PUT", "probe", "content", modeHeader, "GOVERNANCE", untilHeader, formatDateAfter(offset-time.Second)).status == 400
	})
	c.send("DELETE", version, "").expectDenial()
}
