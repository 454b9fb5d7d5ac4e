package s3

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
)

func TestDateOfDrainedVersionDoesNotValidateTheCurrentOne(t *testing.T) {
	const failoverSeconds = 1e9
	configuration := &control.Configuration{Epochs: []control.EpochRecord{{Epoch: 1}, {Epoch: 2, ActivatedAt: time.Unix(failoverSeconds, 0)}}}
	record := &object.Record{Headers: object.Headers{ModifiedAt: (failoverSeconds + 1) * 1000}}
	record.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 1})
	for offset, expected := range map[int64]bool{1: false, 25: true, 3600: false} {
		if actual := mayBelongToDrainedVersion(configuration, record, failoverSeconds+offset); actual != expected {
			t.Errorf("mayBelongToDrainedVersion(failover + %d s) = %t, expected %t", offset, actual, expected)
		}
	}
}
