//go:build interop

package interop

import (
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	publicPrefix                        = "public/"
	expiredKey, replacedKey, privateKey = publicPrefix + "expired", publicPrefix + "replaced", "private"
	// lifecycleDelay exceeds the time in which a shard notices a new day.
	lifecycleDelay = 10 * time.Second
)

// policyClient is the work of one S3 client on the settings of a bucket.
type policyClient struct {
	versioningClient
	publishPrefix   func(*session) // Lets anyone read publicPrefix.
	expireEmptyKeys func(*session) // Expires the empty objects under publicPrefix after a day.
	removeSettings  func(*session) // Checks both settings first.
}

func (s *session) runBucketCommand(command string, arguments ...string) string {
	s.t.Helper()
	return s.runAWS(append([]string{"s3api", command, "--bucket", s.bucket}, arguments...)...)
}

var policyClients = map[string]policyClient{
	"aws-cli": {
		versioningClient: versioningClients["aws-cli"],
		publishPrefix: func(s *session) {
			s.runBucketCommand("put-bucket-ownership-controls", "--ownership-controls", "Rules=[{ObjectOwnership=BucketOwnerEnforced}]")
			s.runBucketCommand("put-public-access-block", "--public-access-block-configuration", "BlockPublicAcls=true")
			s.runBucketCommand("put-bucket-policy", "--policy", fmt.Sprintf(
				`{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::%s/%s*"}}`, s.bucket, publicPrefix))
		},
		expireEmptyKeys: func(s *session) {
			s.runBucketCommand("put-bucket-lifecycle-configuration", "--lifecycle-configuration",
				`{"Rules": [{"Status": "Enabled", "Filter": {"And": {"Prefix": "public/", "ObjectSizeLessThan": 1}}, "Expiration": {"Days": 1}}]}`)
		},
		removeSettings: func(s *session) {
			s.expectSubstring(s.runBucketCommand("get-bucket-ownership-controls"), "BucketOwnerEnforced")
			s.expectSubstring(s.runBucketCommand("get-public-access-block"), `"BlockPublicAcls": true`)
			s.expectSubstring(s.runBucketCommand("get-bucket-policy-status"), `"IsPublic": true`)
			s.expectSubstring(s.runBucketCommand("get-bucket-lifecycle-configuration"), `"ObjectSizeLessThan": 1`)
			s.runBucketCommand("delete-bucket-lifecycle")
			s.runBucketCommand("delete-bucket-policy")
		},
	},
	"mc": {
		versioningClient: versioningClients["mc"],
		publishPrefix:    func(s *session) { s.runMC("anonymous", "set", "public", s.getURL(publicPrefix)) },
		expireEmptyKeys: func(s *session) {
			s.runMC("ilm", "rule", "add", "--noncurrent-expire-days", "30", "--noncurrent-expire-newer", "2", "--expire-delete-marker", s.getURL())
			s.runMC("ilm", "rule", "add", "--prefix", publicPrefix, "--size-lt", "1B", "--expire-days", "1", s.getURL())
		},
		removeSettings: func(s *session) {
			s.expectSubstring(s.runMC("anonymous", "get", s.getURL(publicPrefix)), "is `public`")
			s.expectSubstring(s.runMC("ilm", "rule", "export", s.getURL()), `"NewerNoncurrentVersions":2`)
			s.runMC("ilm", "rule", "rm", "--all", "--force", s.getURL())
			s.runMC("anonymous", "set", "none", s.getURL(publicPrefix))
		},
	},
}

// getAnonymousStatus reads key from sourceAddress, with an X-Forwarded-For that names 127.0.0.2.
func (s *session) getAnonymousStatus(key, sourceAddress string) int {
	transport := s.cluster.NewTransport()
	defer transport.CloseIdleConnections()
	transport.DialContext = (&net.Dialer{LocalAddr: &net.TCPAddr{IP: net.ParseIP(sourceAddress)}}).DialContext
	request, err := http.NewRequestWithContext(s.t.Context(), http.MethodHead, s.endpoint+"/"+s.bucket+"/"+key, nil)
	s.requireNoError(err)
	request.Header.Set("X-Forwarded-For", "127.0.0.2")
	reply, err := transport.RoundTrip(request)
	s.requireNoError(err)
	defer reply.Body.Close()
	return reply.StatusCode
}

func (s *session) expectAnonymousStatus(key, sourceAddress string, expected int) {
	s.t.Helper()
	if status := s.getAnonymousStatus(key, sourceAddress); status != expected {
		s.t.Errorf("an anonymous read of %s from %s has status %d, expected %d", key, sourceAddress, status, expected)
	}
}

// waitForListedCount returns when the listing that subresource selects has key at most maxCount times.
// It presigns the request, because nodes whose clocks are days ahead refuse other signatures.
func (s *session) waitForListedCount(subresource, key string, maxCount int) {
	s.t.Helper()
	target, err := s.cluster.NewClient(s.endpoint).Presign(s.t.Context(), http.MethodGet, s.bucket, "", 7*24*time.Hour, url.Values{subresource: {""}})
	s.requireNoError(err)
	client := http.Client{Transport: s.cluster.NewTransport()}
	s.cluster.WaitUntil(fmt.Sprintf("?%s lists %q at most %d times", subresource, key, maxCount), func() bool {
		reply, err := client.Get(target.String())
		s.requireNoError(err)
		defer reply.Body.Close()
		listing, err := io.ReadAll(reply.Body)
		s.requireNoError(err)
		return reply.StatusCode == http.StatusOK && strings.Count(string(listing), "<Key>"+key+"</Key>") <= maxCount
	})
}

// Each client sets a policy on the old primary, and on the new one a lifecycle rule that matches a stale object.
func TestPoliciesAndLifecycleAcrossFailoverAndDrain(t *testing.T) {
	t.Parallel()
	const address = "127.0.0.3"
	cluster, directory := testcluster.Start(t, devcluster.Options{ManualFailover: true}), t.TempDir()
	endpoint := cluster.StartHAProxy()
	createTree(t, filepath.Join(directory, promotedPrefix))
	runPhase := func(phase string, work func(*session, policyClient)) {
		cluster.WaitUntilRoutedTo(endpoint, cluster.GetStatus().Primary)
		isPassed := t.Run(phase, func(t *testing.T) {
			for name, client := range policyClients {
				t.Run(name, func(t *testing.T) {
					t.Parallel()
					work(newSession(t, cluster, endpoint, directory, name), client)
				})
			}
			s := newSession(t, cluster, endpoint, directory, "boto3")
			s.runProgram(nil, "python3", filepath.Join("testdata", "boto3_policy.py"), s.bucket, phase)
			s.expectAnonymousStatus("internal", "127.0.0.2", http.StatusOK)
			s.expectAnonymousStatus("internal", address, http.StatusForbidden)
		})
		if !isPassed {
			t.FailNow()
		}
	}
	setClockOffsets := func(offset time.Duration) {
		for _, site := range append(topology.Clusters[:], topology.Witness) {
			cluster.SetClockOffset(site, offset)
		}
	}
	runPhase("replicate", func(s *session, c policyClient) {
		c.createBucket(s)
		for _, key := range []string{expiredKey, replacedKey, privateKey} {
			c.uploadFile(s, s.getTreePath(promotedPrefix, "empty"), key)
		}
	})
	cluster.WaitUntilDrained()
	cluster.CutLink()
	runPhase("change_old_primary", func(s *session, c policyClient) {
		c.uploadFile(s, s.getTreePath(promotedPrefix, smallFile), replacedKey)
		c.publishPrefix(s)
	})
	cluster.StopCluster(topology.ClusterA)
	cluster.FailOver(topology.ClusterB)
	runPhase("change_new_primary", func(s *session, c policyClient) {
		s.expectAnonymousStatus(expiredKey, address, http.StatusOK)
		s.expectAnonymousStatus(privateKey, address, http.StatusForbidden)
		c.expireEmptyKeys(s)
	})
	setClockOffsets(72 * time.Hour)
	time.Sleep(lifecycleDelay)
	cluster.HealLink()
	cluster.BootCluster(topology.ClusterA)
	for _, name := range []string{"aws-cli", "mc", "boto3"} {
		s := newSession(t, cluster, endpoint, directory, name)
		cluster.WaitUntil("the rule of "+name+" applies", func() bool {
			status := s.getAnonymousStatus(expiredKey, address)
			return status == http.StatusForbidden || status == http.StatusNotFound
		})
	}
	time.Sleep(lifecycleDelay) // Every shard scans meanwhile, and would expire a stale object.
	s := newSession(t, cluster, endpoint, directory, "boto3")
	s.waitForListedCount("versions", "history", 2)
	s.waitForListedCount("versions", "marker", 0)
	s.waitForListedCount("uploads", "upload", 0)
	setClockOffsets(0)
	cluster.WaitUntilDrained()
	cluster.RunCommand("verify")
	runPhase("check_result", func(s *session, c policyClient) {
		if listing := s.runRclone("lsf", "--recursive", "--files-only", s.getURL()); listing != privateKey+"\n"+replacedKey+"\n" {
			s.t.Errorf("after the expiry, the bucket lists %q", listing)
		}
		path := filepath.Join(s.t.TempDir(), "download")
		s.runRclone("copyto", "s3,env_auth=false:"+s.bucket+"/"+replacedKey, path)
		if content, err := os.ReadFile(path); len(content) != fileSizes[smallFile] {
			s.t.Errorf("the unshipped upload has %d bytes with error %v, expected %d", len(content), err, fileSizes[smallFile])
		}
		c.removeSettings(s)
		s.expectAnonymousStatus(replacedKey, address, http.StatusForbidden)
	})
}
