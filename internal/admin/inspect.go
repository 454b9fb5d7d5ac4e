package admin

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// Inspection shows one object on both clusters.
type Inspection struct {
	Bucket   string                             `json:"bucket"`
	Key      string                             `json:"key"`
	Shard    topology.ShardID                   `json:"shard"`
	Clusters map[topology.Site]*InspectedRecord `json:"clusters"`
}

// RecordState says what a cluster stores for a key.
type RecordState string

// The states of a record.
const (
	RecordPresent      RecordState = "present"
	RecordDeleted      RecordState = "deleted" // A tombstone.
	RecordDeleteMarker RecordState = "delete marker"
	RecordAbsent       RecordState = "absent"  // Never written, or its tombstone was collected.
	RecordUnknown      RecordState = "unknown" // The shard is unreachable.
)

// InspectedRecord is one cluster's record of an object.
type InspectedRecord struct {
	State     RecordState `json:"state"`
	Error     string      `json:"error,omitempty"`
	VersionID string      `json:"version_id,omitempty"` // Empty for a null version.
	// Versions maps each of object.RegisterNames to "epoch.sequence".
	Versions map[string]string `json:"versions,omitempty"`
	// Bound names the registers whose edit applies only to this content.
	Bound        []string          `json:"bound,omitempty"`
	Size         int64             `json:"size"`
	ETag         string            `json:"etag,omitempty"`
	Owner        object.UserID     `json:"owner,omitempty"`
	LastModified time.Time         `json:"last_modified,omitzero"`
	Headers      map[string]string `json:"headers,omitempty"`
	Tags         map[string]string `json:"tags,omitempty"`
	Grants       []string          `json:"grants,omitempty"` // "grantee=PERMISSION"
	// AlternativeTags holds the other tag sets that a policy must accept. See object.Tags.
	AlternativeTags []map[string]string `json:"alternative_tags,omitempty"`

	RetentionMode object.RetentionMode `json:"retention_mode,omitempty"`
	RetainUntil   time.Time            `json:"retain_until,omitzero"`
	LegalHold     object.LegalHold     `json:"legal_hold,omitempty"`
}

// Inspect reads the current version of an object from the leader of its shard in each cluster.
func (c *Client) Inspect(ctx context.Context, bucket, name string) (*Inspection, error) {
	return c.InspectVersion(ctx, bucket, name, "")
}

// InspectVersion is Inspect for the version with the given S3 version ID, unless that is empty.
func (c *Client) InspectVersion(ctx context.Context, bucket, name, versionID string) (*Inspection, error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	buckets, err := c.fetchBucketNames(ctx, taken)
	if err != nil {
		return nil, err
	}
	bucketID, err := buckets.findID(bucket)
	if err != nil {
		return nil, err
	}
	key := object.Key{Bucket: bucketID, Name: name}
	id := object.CurrentVersionID
	if versionID != "" {
		if id, err = key.ParseVersionID(versionID); err != nil {
			return nil, err
		}
	}
	inspection := &Inspection{
		Bucket:   bucket,
		Key:      name,
		Shard:    topology.FindShard(key, taken.deployment.ShardCount),
		Clusters: map[topology.Site]*InspectedRecord{},
	}
	for _, cluster := range topology.Clusters {
		inspected := &InspectedRecord{State: RecordUnknown, Error: "the shard has no reachable leader"}
		if _, hasLeader := taken.shards[cluster][inspection.Shard]; hasLeader {
			if record, err := callShard[*object.Record](ctx, c, shardAddress{cluster, inspection.Shard}, methodGetRecord, key.MakeVersionKey(id)); err != nil {
				inspected.Error = err.Error()
			} else {
				inspected = describeRecord(key, record)
			}
		}
		inspection.Clusters[cluster] = inspected
	}
	return inspection, nil
}

func describeRecord(key object.Key, record *object.Record) *InspectedRecord {
	if record == nil {
		return &InspectedRecord{State: RecordAbsent}
	}
	described := &InspectedRecord{
		State:    RecordDeleted,
		Bound:    record.GetBoundRegisters().ListNames(),
		Versions: map[string]string{},
		Headers:  convertPairs(record.Headers.Values),
		Tags:     convertPairs(record.Tags.Values),
	}
	for index, version := range record.GetVersions() {
		described.Versions[object.RegisterNames[index]] = version.String()
	}
	for _, values := range record.Tags.Alternatives {
		described.AlternativeTags = append(described.AlternativeTags, convertPairs(values))
	}
	for _, grant := range record.ACL.Grants {
		for bit, name := range []string{"READ", "WRITE", "READ_ACP", "WRITE_ACP"} {
			if grant.Permission&(1<<bit) != 0 {
				described.Grants = append(described.Grants, string(grant.Grantee)+"="+name)
			}
		}
	}
	if record.IsVisible() {
		content := &record.Content
		described.State, described.Size, described.ETag, described.Owner = RecordPresent, content.GetPlaintextSize(), content.GetETag(), content.Owner
		described.LastModified = time.UnixMilli(record.GetLastModified()).UTC()
		described.VersionID = key.MakeVersionKey(record.GetVersionID()).DescribeVersionID()
	}
	lock := record.Content.GetLock()
	if described.LegalHold = lock.LegalHold; lock.Retention.Mode != "" {
		described.RetentionMode, described.RetainUntil = lock.Retention.Mode, time.UnixMilli(lock.Retention.Until).UTC()
	}
	if record.Content.Flags.IsDeleteMarker() {
		described.State, described.ETag = RecordDeleteMarker, ""
	}
	return described
}

func convertPairs(pairs []object.Pair) map[string]string {
	values := make(map[string]string, len(pairs))
	for _, pair := range pairs {
		values[pair.Name] = pair.Value
	}
	return values
}
