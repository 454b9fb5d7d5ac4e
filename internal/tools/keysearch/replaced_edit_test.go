package keysearch

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/knownbug"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// startUndrainedHistory runs a history without its drain. If allowedLabel is positive, a policy lets everyone read the versions with that tag.
func startUndrainedHistory(t *testing.T, text string, allowedLabel int) *execution {
	c := parseCandidate(text)
	e := startDeployment(t).startExecution(c.setup, true)
	if allowedLabel > 0 {
		e.setPolicy("Allow", `["s3:GetObject", "s3:GetObjectVersion"]`, fmt.Sprintf(`{"StringEquals": {"s3:ExistingObjectTag/%s": "%d"}}`, labelName, allowedLabel))
	}
	e.runSteps(c.steps)
	return e
}

func (e *execution) runSteps(steps history) {
	for _, s := range steps {
		if !e.runStep(s) {
			e.t.Fatalf("step %q has no effect", s.name)
		}
	}
}

// getAnonymousStatus returns the status code of an anonymous HEAD request to cluster B, which starts no pull.
func (e *execution) getAnonymousStatus(id object.VersionID) int {
	request, response := &s3client.Request{Method: http.MethodHead, Bucket: bucketName, Key: keyName}, new(s3client.Response)
	if id != object.CurrentVersionID {
		request.Query = "versionId=" + e.getKey().FormatVersionID(id)
	}
	require.NoError(e.t, e.clusters[topology.ClusterB].clients[anonymousName].Do(request, response))
	return response.Header.StatusCode()
}

func TestEditOfReplacedVersionWaitsExceptForItsRevocations(t *testing.T) {
	for name, test := range map[string]struct {
		history                string
		allowedLabel, expected int
	}{
		"tag":                         {"enable put-private | put-chunked-private tag@2", 3, http.StatusForbidden},
		"grant":                       {"enable put-private | put-chunked-private set-public@2", 0, http.StatusForbidden},
		"tag beneath an allowed body": {"enable put-private | put-chunked-public tag@2", 3, http.StatusForbidden},
		"grant beneath a null":        {"enable put-private suspend | put-chunked-public set-public@2", 0, http.StatusForbidden},
		"grant to a null":             {"put-private enable | put-chunked-public set-public@2", 0, http.StatusForbidden},
		"grant beneath a removal":     {"enable put-private | put-private set-public@2 put-chunked-public delete@2", 0, http.StatusForbidden},
		"revocation":                  {"enable put-public | put-chunked-public set-private@2", 0, http.StatusForbidden},
		"revocation beside a tag":     {"enable put-public | put-chunked-public tag@2 set-private@2", 0, http.StatusForbidden},
		"revocation by a tag":         {"enable put-private tag | put-chunked-private tag@2", 2, http.StatusForbidden},
		"revocation within a grant":   {"enable put-public | put-chunked-public set-guest@2", 0, http.StatusForbidden},
		"grant that the edit keeps":   {"enable put-public | put-chunked-public tag@2", 0, http.StatusOK},
		"grant before the upload":     {"enable put-private | set-public@1 put-chunked-public", 0, http.StatusOK},
		"tag before the upload":       {"enable put-private | tag@1 put-chunked-public", 2, http.StatusOK},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := startUndrainedHistory(t, test.history, test.allowedLabel)
				for _, steps := range []string{"to-standby@1", "failover", "failover", "failover"} {
					e.runSteps(parseHistory(steps))
					shown := e.readVersions(topology.ClusterB)
					if len(shown) != 1 || shown[0].body != 1 {
						t.Fatalf("after %q, cluster B holds %v, expected only the first upload", steps, shown)
					}
					for _, id := range []object.VersionID{object.CurrentVersionID, shown[0].id} {
						if status := e.getAnonymousStatus(id); status != test.expected {
							t.Errorf("after %q, a HEAD of version %v in cluster B has status %d, expected %d", steps, id.Version, status, test.expected)
						}
					}
				}
				if e.finishReplication(); e.violation != nil {
					t.Errorf("the history violates %s: %s", e.violation.property, e.violation.detail)
				}
			})
		})
	}
}

// Unlike a pending offer, the stored ACL survives a rebuild of the sender.
func TestRevocationIsStoredWhileTagsOfReplacedVersionWait(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		e := startUndrainedHistory(t, "enable put-public | put-chunked-public tag@2 set-private@2 to-standby@1", 0)
		if shown := e.readVersions(topology.ClusterB); len(shown) != 1 || shown[0].isPublic() || shown[0].tags != 0 {
			t.Errorf("cluster B holds %v, expected one private version without tags", shown)
		}
	})
}

// The second upload follows the end of the backlog, so its unit omits the third.
func TestIntermediateVersionLacksGrantFromAfterItsReplacement(t *testing.T) {
	for name, steps := range map[string]string{
		"arrives with the grant":   "put-private put-chunked-private set-public@2 to-standby@1",
		"arrives before the grant": "put-private to-standby@1 put-chunked-private send set-public@2 to-standby@2",
	} {
		t.Run(name, func(t *testing.T) {
			var violation error
			synctest.Test(t, func(t *testing.T) {
				e := startUndrainedHistory(t, "enable | put-deferred-private send "+steps, 0)
				if e.getAnonymousStatus(object.CurrentVersionID) == http.StatusOK {
					violation = fmt.Errorf("cluster B serves the current version of %v, but cluster A never had a public one", e.readVersions(topology.ClusterB))
				}
				e.finishReplication()
			})
			knownbug.ExpectFailure(t, "client5-04-intermediate", violation)
		})
	}
}
