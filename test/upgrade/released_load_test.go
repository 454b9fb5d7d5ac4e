package upgrade

import (
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"regexp"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	grantHeader        = "X-Amz-Grant-Full-Control"
	authenticatedUsers = "uri=http://acs.amazonaws.com/groups/global/AuthenticatedUsers"

	contendedKeyCount    = 40
	contendedClientCount = 3
	contendedRequestGap  = 15 * time.Millisecond
)

var uploadIDPattern, etagPattern = regexp.MustCompile(`<UploadId>(.*)</UploadId>`), regexp.MustCompile(`<ETag>.*</ETag>`)

// upgradeLoad runs the checked workloads, and contended copies and edits by a grantee, which they lack.
type upgradeLoad struct {
	t              *testing.T
	cluster        *testcluster.Cluster
	owner, grantee client // Of the single endpoint.
	driver         *workload.Driver
	purges         *workload.PurgeLoad
	versions       *workload.VersionLoad
	runCount       uint64

	mutex         sync.Mutex
	successCounts map[string]int // By the name of a contended request.
}

func newUpgradeLoad(t *testing.T, cluster *testcluster.Cluster, granteeKey accessKey) *upgradeLoad {
	root := cluster.GetConfig().Root
	owner := client{t, cluster.GetEndpoint(), accessKey{root.AccessKey, root.SecretKey}}
	makeOptions := func(bucket string) workload.Options {
		return workload.Options{
			Endpoints:   map[topology.Site][]string{clusterA: cluster.GetEndpoints(clusterA), clusterB: cluster.GetEndpoints(clusterB)},
			Client:      s3client.Options{Credentials: s3client.Credentials{AccessKeyID: root.AccessKey, SecretAccessKey: root.SecretKey}, Timeout: testcluster.Timeout},
			Bucket:      bucket,
			GetBodySize: getWorkloadBodySize,
		}
	}
	l := &upgradeLoad{
		t: t, cluster: cluster, owner: owner, grantee: owner.withKey(granteeKey), successCounts: map[string]int{},
		driver:   require.Value(workload.NewDriver(makeOptions("workload"))),
		purges:   require.Value(workload.NewPurgeLoad(makeOptions("purges"))),
		versions: require.Value(workload.NewVersionLoad(makeOptions("versions"))),
	}
	require.NoError(t, l.driver.CreateBucket(clusterA))
	require.NoError(t, l.purges.CreateBucket(clusterA))
	require.NoError(t, l.versions.CreateBucket(clusterA))
	for _, prefix := range []string{"contended", "expected"} {
		owner.requireSuccess(http.MethodPut, prefix+"-plain", "")
		owner.requireSuccess(http.MethodPut, prefix+"-versioned", "")
		owner.requireSuccess(http.MethodPut, prefix+"-versioned?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>")
	}
	return l
}

func getWorkloadBodySize(write history.Value) int {
	switch {
	case write%400 == 0:
		return object.ChunkSize + 1
	case write%50 == 0:
		return mediumSize
	}
	return smallSize
}

// start runs the clients until stop returns or the test ends.
func (l *upgradeLoad) start() (stop func()) {
	l.runCount++
	seed := l.runCount
	ctx, cancel := context.WithCancel(l.t.Context())
	var clients sync.WaitGroup
	clients.Go(func() {
		l.driver.RunClients(ctx, workload.ClientOptions{ClientCount: 4, KeyCount: 200, Seed: seed, Interval: 20 * time.Millisecond})
	})
	clients.Go(func() { l.purges.Run(ctx, seed) })
	clients.Go(func() { l.versions.Run(ctx, seed) })
	for index := range uint64(contendedClientCount) {
		clients.Go(func() {
			for random := rand.New(rand.NewPCG(seed, index)); ctx.Err() == nil; time.Sleep(contendedRequestGap) {
				l.sendContendedRequest(random)
			}
		})
	}
	stop = func() { cancel(); clients.Wait() }
	l.t.Cleanup(stop)
	return stop
}

// contendedRequests race on a few keys. Their results depend on the cluster version, so only the agreement of the replicas is checked.
var contendedRequests = []struct {
	name string
	send func(l *upgradeLoad, path, label string) error
}{
	{"shared upload", func(l *upgradeLoad, path, label string) error {
		return l.owner.checkRequest(http.MethodPut, path, label, grantHeader, authenticatedUsers)
	}},
	{"medium upload", func(l *upgradeLoad, path, label string) error {
		return l.owner.checkRequest(http.MethodPut, path, makeBody(label, mediumSize), aclHeader, "public-read")
	}},
	{"delete", func(l *upgradeLoad, path, _ string) error { return l.owner.checkRequest(http.MethodDelete, path, "") }},
	{"grant", func(l *upgradeLoad, path, _ string) error {
		return l.owner.checkRequest(http.MethodPut, path+"?acl", "", grantHeader, authenticatedUsers)
	}},
	{"self-copy", func(l *upgradeLoad, path, label string) error { return l.owner.copyOntoItself(path, label) }},
	{"multipart self-copy", func(l *upgradeLoad, path, label string) error { return l.owner.copyInOnePart(path, path, label) }},
	{"grantee's grant", func(l *upgradeLoad, path, _ string) error {
		return l.grantee.checkRequest(http.MethodPut, path+"?acl", "", grantHeader, authenticatedUsers, "X-Amz-Grant-Read", authenticatedUsers)
	}},
	{"grantee's canned ACL", func(l *upgradeLoad, path, _ string) error {
		return l.grantee.checkRequest(http.MethodPut, path+"?acl", "", aclHeader, "public-read")
	}},
}

func (l *upgradeLoad) sendContendedRequest(random *rand.Rand) {
	request := contendedRequests[random.IntN(len(contendedRequests))]
	// The window of keys advances, so that later writes do not overwrite every divergent row.
	key := int(l.driver.GetHistory().GetTime()/time.Second) + random.IntN(contendedKeyCount)
	path := fmt.Sprint([]string{"contended-plain/", "contended-versioned/"}[random.IntN(2)], key)
	if request.send(l, path, fmt.Sprint(random.Uint32())) == nil {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		l.successCounts[request.name]++
	}
}

// writeExpectedObjects writes keys under name that no other client uses, and adds their final state to expected.
func (l *upgradeLoad) writeExpectedObjects(name string, expected map[string]objectState) {
	for _, bucket := range []string{"expected-plain/", "expected-versioned/"} {
		source, target := bucket+name+"/source", bucket+name+"/target"
		body := makeBody(source, slowBodySize)
		for _, send := range []func() error{
			func() error { return l.owner.checkRequest(http.MethodPut, source, body) },
			func() error { return l.owner.copyInOnePart(source, target, "copied") },
			func() error { return l.owner.copyInOnePart(target, target, "copied again") },
			func() error { return l.owner.copyOntoItself(source, "edited") },
			func() error {
				return l.owner.checkRequest(http.MethodPut, source+"?acl", "", grantHeader, authenticatedUsers)
			},
			func() error { return l.grantee.checkRequest(http.MethodGet, source, "") },
		} {
			l.retryUntilSuccess(send)
		}
		expected[source], expected[target] = objectState{body: body, caption: "edited"}, objectState{body: body, caption: "copied again"}
	}
}

func (l *upgradeLoad) retryUntilSuccess(send func() error) {
	l.t.Helper()
	l.cluster.WaitUntil("a request succeeds", func() bool {
		err := send()
		if err != nil {
			l.t.Log(err)
		}
		return err == nil
	})
}

// checkHistories needs stopped clients and empty backlogs.
func (l *upgradeLoad) checkHistories() {
	report := l.cluster.CheckHistory(l.driver)
	report.Add(require.Value(l.purges.Check(l.cluster.NewContext())))
	report.Add(require.Value(l.versions.Check(l.cluster.NewContext())))
	require.NoError(l.t, report.GetError())
	l.t.Logf("%d checked operations; successful contended requests: %v", report.OperationCount, l.successCounts)
	if len(l.successCounts) != len(contendedRequests) {
		l.t.Errorf("the successful contended requests are %v, expected all %d kinds", l.successCounts, len(contendedRequests))
	}
}

// getSuccessBody returns the body of a successful response, and otherwise an error.
func (c client) getSuccessBody(method, target, body string, headers ...string) (string, error) {
	received, err := c.tryRequest(method, target, body, headers...)
	if err == nil && (received.status >= http.StatusMultipleChoices || strings.Contains(received.body, "<Error>")) {
		err = fmt.Errorf("%s %s returned status %d: %s", method, target, received.status, received.body)
	}
	return received.body, err
}

func (c client) checkRequest(method, target, body string, headers ...string) error {
	_, err := c.getSuccessBody(method, target, body, headers...)
	return err
}

func (c client) copyOntoItself(path, caption string) error {
	return c.checkRequest(http.MethodPut, path, "", copySourceHeader, path, directiveHeader, "REPLACE", captionHeader, caption)
}

// copyInOnePart copies source to target with a multipart upload.
func (c client) copyInOnePart(source, target, caption string) error {
	created, err := c.getSuccessBody(http.MethodPost, target+"?uploads", "", captionHeader, caption)
	if err != nil {
		return err
	}
	upload := target + "?uploadId=" + uploadIDPattern.FindStringSubmatch(created)[1]
	copied, err := c.getSuccessBody(http.MethodPut, upload+"&partNumber=1", "", copySourceHeader, source)
	if err != nil {
		return err
	}
	return c.checkRequest(http.MethodPost, upload, "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber>"+etagPattern.FindString(copied)+"</Part></CompleteMultipartUpload>")
}
