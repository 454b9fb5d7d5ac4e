package feed

import (
	"encoding/binary"
	"encoding/hex"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

//msgp:ignore Event EventKind Grant

// EventKind is the value of Event.Kind.
type EventKind string

// The events that describe keys. See Kind.
const (
	EventPut          EventKind = "put"
	EventDeleteMarker EventKind = "delete-marker"
	EventDelete       EventKind = "delete"
	EventEdit         EventKind = "edit"
	EventPurge        EventKind = "purge"
	EventCurrent      EventKind = "current"
	EventInventory    EventKind = "inventory"
)

// The markers.
const (
	EventEpoch        EventKind = "epoch"         // Epoch has begun.
	EventDrained      EventKind = "drained"       // Every change of Epoch and the earlier ones has been delivered.
	EventInventoryEnd EventKind = "inventory-end" // Changes follow.
	EventReconcile    EventKind = "reconcile"     // Events may be missing, so the consumer needs an inventory.
)

var (
	eventKinds = [...]EventKind{
		KindPut: EventPut, KindDeleteMarker: EventDeleteMarker, KindDelete: EventDelete, KindEdit: EventEdit,
		KindPurge: EventPurge, KindCurrent: EventCurrent, KindInventory: EventInventory,
	}
	originNames = [...]string{OriginClient: "client", OriginReplication: "replication", OriginDrain: "drain", OriginLifecycle: "lifecycle"}
)

// Event is a change or a marker as consumers receive it. docs/change-feed.md describes its fields.
type Event struct {
	Kind EventKind `json:"kind"`

	Key       string            `json:"key,omitempty"` // The prefix of a purge.
	VersionID string            `json:"version_id,omitempty"`
	Shard     *topology.ShardID `json:"shard,omitempty"`
	Origin    string            `json:"origin,omitempty"`
	Time      time.Time         `json:"time,omitzero"`
	Sequencer string            `json:"sequencer,omitempty"`
	Changed   []string          `json:"changed,omitempty"`

	IsLatest          bool              `json:"is_latest,omitempty"`
	IsDeleteMarker    bool              `json:"is_delete_marker,omitempty"`
	ETag              string            `json:"etag,omitempty"`
	Size              *int64            `json:"size,omitempty"`
	LastModified      time.Time         `json:"last_modified,omitzero"`
	Versions          string            `json:"versions,omitempty"`
	Owner             object.UserID     `json:"owner,omitempty"`
	Tags              map[string]string `json:"tags,omitzero"`
	Grants            []Grant           `json:"grants,omitzero"`
	ReplicationStatus string            `json:"replication_status,omitempty"`

	Epoch  object.Epoch `json:"epoch,omitempty"`
	Reason string       `json:"reason,omitempty"`
}

// Grant is an object.Grant with S3's names of the permissions.
type Grant struct {
	Grantee     object.UserID `json:"grantee"`
	Permissions []string      `json:"permissions"`
}

// FormatSequencer returns text of a fixed width that orders the contents of one key as the store does.
func FormatSequencer(content object.VersionInfo) string {
	encoded := make([]byte, 0, 2*(4+8))
	for _, version := range [...]object.Version{content.GetOrigin(), content.Version} {
		encoded = binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(encoded, uint32(version.Epoch)), version.Sequence)
	}
	return hex.EncodeToString(encoded)
}

// FormatReplicationStatus returns the value of x-amz-replication-status.
func FormatReplicationStatus(isCompleted bool) string {
	if isCompleted {
		return "COMPLETED"
	}
	return "PENDING"
}

// MakeEvent describes c, which is from shard. The event has a version ID if isVersioned.
func (c *Change) MakeEvent(shard *topology.ShardID, isVersioned bool) Event {
	entry := &c.Entry
	key := entry.Key.GetObjectKey()
	event := Event{Kind: eventKinds[entry.Kind], Key: key.Name, Shard: shard, Sequencer: FormatSequencer(entry.Content)}
	if entry.Kind == KindInventory {
		event.ReplicationStatus = FormatReplicationStatus(c.ShippedIncarnation != 0)
	} else {
		event.Origin, event.Time = originNames[entry.Origin], time.UnixMilli(c.Time).UTC()
	}
	if entry.Kind == KindPurge {
		return event
	}
	if event.IsLatest = c.IsLatest; isVersioned || entry.Key.IsVersion() {
		event.VersionID = key.FormatVersionID(entry.GetVersionID())
	}
	if entry.Kind == KindDelete {
		return event
	}
	event.LastModified, event.Owner = time.UnixMilli(entry.LastModified).UTC(), entry.Owner
	if event.IsDeleteMarker = entry.Content.Flags.IsDeleteMarker(); event.IsDeleteMarker {
		return event
	}
	event.ETag, event.Size, event.Changed = object.FormatETag(entry.MD5, entry.PartCount), &entry.Size, entry.Changed.ListNames()
	event.Versions = string(entry.GetVersions().Append(make([]byte, 0, 64)))
	event.Tags, event.Grants = make(map[string]string, len(entry.Tags)), make([]Grant, len(entry.Grants))
	for _, tag := range entry.Tags {
		event.Tags[tag.Name] = tag.Value
	}
	for index, grant := range entry.Grants {
		event.Grants[index] = Grant{Grantee: grant.Grantee, Permissions: grant.Permission.ListNames()}
	}
	return event
}
