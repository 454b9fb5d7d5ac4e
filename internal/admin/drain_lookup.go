package admin

import (
	"context"

	"github.com/epochstore/epochstore/internal/object"
)

// DrainedObject says what a drain did to one object, and what each cluster stores now.
type DrainedObject struct {
	*Inspection
	// Drain is nil if the drain has not shipped a change of the object, or if its list has expired.
	Drain          *DrainedKey `json:"drain"`
	BacklogObjects int64       `json:"backlog_objects"`
	HasExpired     bool        `json:"has_expired"`
}

// LookUpDrainedObject omits the object's owner, headers, tags and grants, which a monitoring password must not reveal.
func (c *Client) LookUpDrainedObject(ctx context.Context, epoch object.Epoch, bucket, key string) (*DrainedObject, error) {
	inspection, err := c.Inspect(ctx, bucket, key)
	if err != nil {
		return nil, err
	}
	for _, record := range inspection.Clusters {
		record.Owner, record.Headers, record.Tags, record.Grants = "", nil, nil, nil
	}
	result := &DrainedObject{Inspection: inspection}
	summary, err := c.ListDrainedKeys(ctx, DrainQuery{Epoch: epoch, Bucket: bucket, Prefix: key, IsExactKey: true}, func(drained DrainedKey) error {
		if result.Drain == nil || result.Drain.VersionID == "" { // Versions follow the null version, newest first.
			result.Drain = &drained
		}
		return nil
	})
	result.BacklogObjects, result.HasExpired = summary.BacklogObjects, summary.HasExpired
	return result, err
}
