package admin

import (
	"context"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

// DrainedObject says what a drain did to one object, and what each cluster stores now.
type DrainedObject struct {
	*Inspection
	// Changes has an entry for each version of which the drain has shipped a change, until its list expires.
	Changes        []DrainedKey `json:"changes"`
	BacklogObjects int64        `json:"backlog_objects"`
	HasExpired     bool         `json:"has_expired"`
	IsResultLost   bool         `json:"is_result_lost"` // See DrainReport.LostShards.
}

// LookUpDrainedObject omits the object's owner, headers, tags and grants, which a monitoring password must not reveal.
func (c *Client) LookUpDrainedObject(ctx context.Context, epoch object.Epoch, bucket, key string) (*DrainedObject, error) {
	inspection, err := c.Inspect(ctx, bucket, key)
	if err != nil {
		return nil, err
	}
	for _, record := range inspection.Clusters {
		record.Owner, record.Headers, record.Tags, record.AlternativeTags, record.Grants = "", nil, nil, nil, nil
	}
	result := &DrainedObject{Inspection: inspection}
	summary, err := c.ListDrainedKeys(ctx, DrainQuery{Epoch: epoch, Bucket: bucket, Prefix: key, IsExactKey: true}, func(drained DrainedKey) error {
		result.Changes = append(result.Changes, drained)
		return nil
	})
	result.BacklogObjects, result.HasExpired = summary.BacklogObjects, summary.HasExpired
	result.IsResultLost = slices.Contains(summary.LostShards, inspection.Shard) || (summary.IsAbandoned && len(result.Changes) == 0)
	return result, err
}
