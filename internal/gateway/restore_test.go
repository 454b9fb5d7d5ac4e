package gateway

import (
	"crypto/md5"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// Two failovers follow the read of the key, so epoch 2 may have an upload of it.
func TestRestorationChecksAtItsCommitThatTheKeyIsSettled(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.update(func(next *control.Configuration) { next.ClusterVersion = release.MaxClusterVersion })
		require.Value(h.control.Refresh(h.ctx))
		makeBody := func() Body {
			return Body{Size: 1, Reader: &copyReader{Reader: strings.NewReader("x"), md5: md5.New()}}
		}
		condition := require.Value(h.prepareRestoration(h.ctx, h.bucket, Restoration{Key: "photo", NewKey: "restored"}, new(object.Record)))
		h.control.update(func(next *control.Configuration) {
			next.Epoch, next.DrainedThrough = 3, 1
			next.Epochs = []control.EpochRecord{{Epoch: 1, State: control.EpochDrained}, {Epoch: 2, State: control.EpochUndrained}, {Epoch: 3, State: control.EpochActive}}
		})
		require.Value(h.control.Refresh(h.ctx))
		_, err := h.PutObject(h.ctx, h.bucket, "restored", makeBody(), Metadata{}, condition)
		h.requireError(err, ErrKeyUnsettled)

		h.bucket.Pulls = new(PullRecorder) // The completion reads an upload of epoch 3, which must not settle the key.
		id := require.Value(h.CreateUpload(h.ctx, h.bucket, "restored", Metadata{}, object.Checksum{}, Condition{})).UploadID
		part := require.Value(h.UploadPart(h.ctx, h.bucket, "restored", id, 1, makeBody())).Part
		_, err = h.CompleteUpload(h.ctx, h.bucket, "restored", id, Completion{
			Parts: []PartReference{{Number: 1, MD5: part.MD5}}, Condition: condition,
			ComputeChecksum: func(*Upload, []UploadedPart) (object.Checksum, error) { return object.Checksum{}, nil },
		})
		h.requireError(err, ErrKeyUnsettled)
	})
}

func TestRestorationUnderATagPolicyNeedsAcceptsTagsDuringAnUpgrade(t *testing.T) {
	runHarness(t, func(h *harness) {
		h.control.update(func(next *control.Configuration) { next.ClusterVersion = release.VersionSettledKeys })
		require.Value(h.control.Refresh(h.ctx))
		bucket := Bucket{Bucket: &control.Bucket{Name: testBucketName, Policy: require.Value(policy.Parse(`{"Version": "2012-10-17", "Statement": [{"Effect": "Allow",
			"Principal": "*", "Action": "s3:GetObject", "Resource": "arn:aws:s3:::photos/*", "Condition": {"StringNotEquals": {"s3:ExistingObjectTag/audience": "family"}}}]}`, testBucketName, nil))}}
		for _, acceptsTags := range []bool{false, true} {
			if _, err := h.makeRestoredTags(bucket, Restoration{AcceptsTags: acceptsTags}, object.Tags{}); (err == nil) != acceptsTags {
				t.Errorf("makeRestoredTags returned %v with AcceptsTags=%t, expected an error only without it", err, acceptsTags)
			}
		}
	})
}
