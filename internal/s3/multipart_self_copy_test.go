package s3

import (
	"errors"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

func TestMultipartSelfCopyWaitsIfItsVersionWouldExceedOneBody(t *testing.T) {
	source := object.Record{Content: object.Content{Size: gateway.MaxBodySize + 1, Flags: object.ContentHasVersionID}}
	for _, status := range []control.VersioningStatus{control.VersioningEnabled, control.VersioningSuspended} {
		r := request{bucket: gateway.Bucket{Bucket: &control.Bucket{Versioning: status}}}
		if _, err := r.runMultipartSelfCopy(&gateway.MultipartSelfCopy{Source: source}); !errors.Is(err, gateway.ErrKeyUnsettled) {
			t.Errorf("with versioning %s the error is %v, expected ErrKeyUnsettled", status, err)
		}
	}
}
