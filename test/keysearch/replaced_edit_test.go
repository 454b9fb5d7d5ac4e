package keysearch

import (
	"fmt"
	"net/http"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/testutil/require"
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
func (e *execution) getAnonymousStatus() int {
	request, response := &s3client.Request{Method: http.MethodHead, Bucket: bucketName, Key: keyName}, new(s3client.Response)
	require.NoError(e.t, e.clusters[topology.ClusterB].clients[anonymousName].Do(request, response))
	return response.Header.StatusCode()
}

func TestPeerShowsNoEditFromAfterAVersionsReplacement(t *testing.T) {
	for name, test := range map[string]struct {
		history      string
		allowedLabel int
	}{
		"tag":   {"enable put-private | put-chunked-private tag@2 to-standby@1", 3},
		"grant": {"enable put-private | put-chunked-private set-public@2 to-standby@1", 0},
		// The second upload follows the end of the backlog, so its unit omits the third.
		"intermediate version": {"enable | put-deferred-private send put-private put-chunked-private set-public@2 to-standby@1", 0},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				e := startUndrainedHistory(t, test.history, test.allowedLabel)
				if status := e.getAnonymousStatus(); status != http.StatusForbidden {
					t.Errorf("cluster B has status %d for the current version of %v, but cluster A never had a public one", status, e.readVersions(topology.ClusterB))
				}
				e.finishReplication()
			})
		})
	}
}
