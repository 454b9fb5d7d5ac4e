package simulation

import (
	"bytes"
	"fmt"
	"net/http"
	"slices"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/topology"
)

// offerLossDelay outlasts the connections of a cut link, which would otherwise deliver the offer of an edit once it heals.
const offerLossDelay = time.Minute

// setFamilyDenyPolicy lets everyone read each object that lacks the tag audience=family.
func (f versionFixture) setFamilyDenyPolicy() {
	policy := `{"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::simulation/*"},
		{"Effect": "Deny", "Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::simulation/*",
		"Condition": {"StringEquals": {"s3:ExistingObjectTag/audience": "family"}}}]}`
	f.requireStatus(topology.ClusterA, s3client.Request{Method: http.MethodPut, Query: "policy=", Body: []byte(policy)}, http.StatusNoContent, "the policy")
}

// requireFamilyTag reads the tags as the owner. Another user's read cannot show them, because unconfirmed tags match every Deny.
func (f versionFixture) requireFamilyTag(key string, expected bool) {
	f.t.Helper()
	require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
	for _, site := range topology.Clusters {
		tags := f.requireStatus(site, s3client.Request{Method: http.MethodGet, Key: key, Query: "tagging="}, http.StatusOK, "the tags of "+key).Body
		if bytes.Contains(tags, []byte("<Value>family</Value>")) != expected {
			f.t.Errorf("key %q has the tags %s on cluster %s, expected audience=family: %t", key, tags, site, expected)
		}
	}
}

// Cluster b has no content of "deleted" and "kept" when it edits their tags. The other two keys are controls.
func TestUndoExposesNoUnshippedKeyWhoseTagsWereEdited(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.setFamilyDenyPolicy()
		f.putResource("shipped", "", "content")
		f.runFailback(func(topology.Site) {
			f.putResource("deleted", "", "content")
			f.putResource("kept", "", "content")
		}, func(b topology.Site) {
			for _, key := range []string{"deleted", "kept", "shipped"} {
				f.setAudience(b, key, "family")
			}
			f.deleteVersion(b, "deleted", "")
			f.deleteVersion(b, "shipped", "")
			time.Sleep(offerLossDelay)
		})
		f.requireUndo(firstEpochUndo, "deleted", "shipped")
		require.NoError(f.t, f.checkReadIsDenied("deleted"))
		require.NoError(f.t, f.checkReadIsDenied("kept"))
		require.NoError(f.t, f.checkReadIsDenied("shipped"))
		f.requireFamilyTag("shipped", true)
	})
}

// The delete overwrites the edit before it ships, so only the held copy of cluster b has the edit.
func TestUndoExposesNoKeyWhoseEditedCopyWasEvicted(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.setFamilyDenyPolicy()
		f.putResource("deleted", "", "content")
		f.runFailback(func(topology.Site) {}, func(b topology.Site) {
			f.setAudience(b, "deleted", "family")
			require.NoError(f.t, f.checkReadIsDenied("deleted"))
			f.deleteVersion(b, "deleted", "")
			time.Sleep(offerLossDelay)
		})
		setPackDiskSpace := func(availableBytes uint64) {
			for _, m := range f.listMachines(topology.ClusterB) {
				m.logAvailableBytes.Store(diskBytes / 2)
				m.setAvailableBytes(availableBytes)
			}
		}
		setPackDiskSpace(packReserveBytes)
		require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
			if !slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return found.Kind == problem.HeldCopiesEvicted }) {
				return fmt.Errorf("the problems are %+v, expected %s", status.Problems, problem.HeldCopiesEvicted)
			}
			return nil
		}))
		setPackDiskSpace(diskBytes / 2)
		time.Sleep(10 * time.Second) // The nodes measure their disks.
		f.requireUndo(firstEpochUndo, "deleted")
		require.NoError(f.t, f.checkReadIsDenied("deleted"))
	})
}
