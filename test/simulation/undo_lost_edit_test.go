package simulation

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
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

// requireRefusedUndo requires that an undo without AcceptsTags refuses keys, and leaves them unreadable.
func (f versionFixture) requireRefusedUndo(keys ...string) {
	summary, err := f.admin.UndoRemovals(f.t.Context(), admin.UndoRequest{Epoch: 1, Bucket: "simulation"}, func(key admin.UndoneKey) error {
		if key.Error == nil || !strings.Contains(key.Error.Error(), "--accept-tags") {
			return fmt.Errorf("the result of %q is %w, expected a refusal", key.Key, key.Error)
		}
		return nil
	})
	if err != nil || summary.FailedCount != int64(len(keys)) {
		f.t.Fatalf("the undo gave %+v and %v, expected a refusal of %q", summary, err, keys)
	}
	for _, key := range keys {
		require.NoError(f.t, f.checkReadIsDenied(key))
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
		f.requireRefusedUndo("deleted", "shipped")
		f.requireUndo(firstEpochUndo, "deleted", "shipped")
		require.NoError(f.t, f.checkReadIsDenied("kept"))
		require.NoError(f.t, f.checkReadIsDenied("shipped"))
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
		setPackDiskSpace(reserveBytes / 4)
		require.NoError(f.t, f.waitForStatus(func(status *admin.Status) error {
			if !slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return found.Kind == problem.HeldCopiesEvicted }) {
				return fmt.Errorf("the problems are %+v, expected %s", status.Problems, problem.HeldCopiesEvicted)
			}
			return nil
		}))
		setPackDiskSpace(diskBytes / 2)
		time.Sleep(10 * time.Second) // The nodes measure their disks.
		f.requireRefusedUndo("deleted")
	})
}
