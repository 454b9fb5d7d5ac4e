package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/knownbug"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestStandbyShowsTheEditsOfAForcedPrimaryInOrder(t *testing.T) {
	runBucketTest(t, func(f bucketFixture) {
		const a, b = topology.ClusterA, topology.ClusterB
		healLink := f.cutRoutes(isBetweenClusters)
		healWitness := (&injector{deployment: f.deployment}).isolate(f.listMachines(a))
		require.Value(f.operator.Failover(newRecoveryContext(f.t), b))
		f.requireStatus(b, s3client.Request{Method: http.MethodPut, Key: "photo"}, http.StatusOK, "the first upload")
		stopped := slices.Concat(f.listMachines(topology.Witness), f.listMachines(b))
		for _, m := range stopped {
			m.stop(100)
		}
		f.forceFailover(a)
		healWitness()
		for _, m := range stopped {
			m.start()
		}
		time.Sleep(2 * pastLease)
		for _, request := range []s3client.Request{
			{Query: "tagging=", Body: []byte("<Tagging><TagSet><Tag><Key>state</Key><Value>new</Value></Tag></TagSet></Tagging>")},
			{Query: "acl=", Headers: []s3client.Header{{Name: "x-amz-acl", Value: "private"}}},
			{Body: make([]byte, 4*object.ChunkSize)},
		} {
			request.Method, request.Key = http.MethodPut, "photo"
			f.requireStatus(a, request, http.StatusOK, "a write of the forced primary")
		}
		f.setLinkDelay(100 * time.Millisecond) // The body takes more round trips than the offers.
		healLink()

		var violation error
		for deadline := time.Now().Add(recoveryTimeout); violation == nil && time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
			header := &f.requireStatus(b, s3client.Request{Method: http.MethodHead, Key: "photo"}, http.StatusOK, "the standby's read").Header
			if header.ContentLength() > 0 {
				break
			}
			versions := strings.Split(string(header.Peek("x-epochstore-versions")), ",")
			if content, tags, acl := versions[0], versions[2], versions[3]; acl != content && tags == content {
				violation = fmt.Errorf("the standby shows the ACL of version %s without the earlier tag edit", acl)
			}
		}
		knownbug.ExpectFailure(f.t, "ci-18", violation)
	})
}
