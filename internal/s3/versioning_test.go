package s3

import (
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
)

func TestDateOfOtherVersionDoesNotValidateTheCurrentOne(t *testing.T) {
	const failoverAt, now = 1_000_000, 1_002_000
	configuration := &control.Configuration{Epochs: []control.EpochRecord{{Epoch: 1}, {Epoch: 2, ActivatedAt: time.Unix(failoverAt, 0)}}}
	for name, test := range map[string]struct {
		modifiedAt, date int64
		expected         bool
	}{
		"drained version with the same date": {failoverAt + 1, failoverAt + 1, true},
		"drained version with a later date":  {failoverAt + 1, failoverAt + 25, true},
		"deleted version":                    {failoverAt + 100, failoverAt + 1000, true},
		"own date long after the failover":   {failoverAt + 100, failoverAt + 100, false},
		"date in the future":                 {failoverAt + 1, failoverAt + 3600, false},
	} {
		record := &object.Record{Headers: object.Headers{ModifiedAt: test.modifiedAt * 1000}}
		record.SetVersions(object.AllRegisters, object.Version{Epoch: 2, Sequence: 1})
		if actual := mayBelongToOtherVersion(configuration, record, test.date, time.Unix(now, 0)); actual != test.expected {
			t.Errorf("%s: mayBelongToOtherVersion = %t, expected %t", name, actual, test.expected)
		}
	}
}
