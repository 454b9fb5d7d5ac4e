package notify

import (
	"encoding/json"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/feed"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

const timeFormat = "2006-01-02T15:04:05.000Z"

// message is the document that Amazon S3 sends. It has either Records or the other fields.
type message struct {
	Records []record `json:",omitempty"`

	Service, Event, Time, Bucket, Reason string `json:",omitempty"`
}

type identity struct {
	PrincipalID object.UserID `json:"principalId"`
}

// record has every member that Amazon's has, because some parsers require them. The feed does not know the request.
type record struct {
	EventVersion      string                 `json:"eventVersion"`
	EventSource       string                 `json:"eventSource"`
	Region            string                 `json:"awsRegion"`
	EventTime         string                 `json:"eventTime"`
	EventName         notification.EventName `json:"eventName"`
	UserIdentity      identity               `json:"userIdentity"`
	RequestParameters struct {
		SourceIPAddress string `json:"sourceIPAddress"`
	} `json:"requestParameters"`
	ResponseElements struct {
		RequestID string `json:"x-amz-request-id"`
		HostID    string `json:"x-amz-id-2"`
	} `json:"responseElements"`
	S3 struct {
		SchemaVersion   string `json:"s3SchemaVersion"`
		ConfigurationID string `json:"configurationId"`
		Bucket          struct {
			Name          string   `json:"name"`
			OwnerIdentity identity `json:"ownerIdentity"`
			ARN           string   `json:"arn"`
		} `json:"bucket"`
		Object objectDescription `json:"object"`
	} `json:"s3"`
	Extension extension `json:"epochstore"`
}

type objectDescription struct {
	Key       string `json:"key"`
	Size      *int64 `json:"size,omitempty"`
	ETag      string `json:"eTag,omitempty"`
	VersionID string `json:"versionId,omitempty"`
	Sequencer string `json:"sequencer"`
}

// extension has the fields of feed.Event that a consumer needs beside Amazon's.
type extension struct {
	Origin   string           `json:"origin"`
	Shard    topology.ShardID `json:"shard"`
	IsLatest bool             `json:"isLatest"`
	Versions string           `json:"versions,omitempty"`
}

// encodeNotice returns a message without records.
func encodeNotice(event, bucket, reason string, now time.Time) []byte {
	return message{Service: "Amazon S3", Event: event, Time: now.UTC().Format(timeFormat), Bucket: bucket, Reason: reason}.encode()
}

func (m message) encode() []byte {
	encoded, _ := json.Marshal(m) // No field can fail.
	return encoded
}

// listEventNames returns the events of one entry. An edit has one for each register that it changed,
// and an upload also has those of the later edits that its entry includes.
func listEventNames(entry *feed.Entry) (names []notification.EventName) {
	selectName := func(condition bool, name, other notification.EventName) {
		if !condition {
			name = other
		}
		names = append(names, name)
	}
	changed := entry.Changed
	switch isExpiry := entry.Origin == feed.OriginLifecycle; entry.Kind { //nolint:exhaustive // S3 has no event for the others.
	case feed.KindPut:
		selectName(entry.PartCount > 0, notification.UploadCompleted, notification.ObjectPut)
		changed = entry.FindEditedRegisters() &^ object.HeadersRegister
	case feed.KindDelete:
		selectName(isExpiry, notification.ObjectExpired, notification.ObjectDeleted)
	case feed.KindDeleteMarker:
		selectName(isExpiry, notification.MarkerOfExpiry, notification.MarkerCreated)
	case feed.KindPurge:
		names = append(names, notification.PrefixPurged)
	}
	if changed.Has(object.HeadersRegister) {
		names = append(names, notification.ObjectCopied)
	}
	if changed.Has(object.TagsRegister) {
		selectName(len(entry.Tags) > 0, notification.TagsPut, notification.TagsDeleted)
	}
	if changed.Has(object.ACLRegister) {
		names = append(names, notification.ACLPut)
	}
	return names
}

// formatSequencer returns the sequencer of the feed, except that a header edit raises it, as a copy does in Amazon S3.
// The first half stays that of the content, so the result is still below the sequencer of any later content or purge.
func formatSequencer(entry *feed.Entry) string {
	const headersIndex = 1
	return feed.FormatSequencer(object.VersionInfo{Source: entry.Content.GetOrigin(), Version: object.MaxVersion(entry.Content.Version, entry.GetVersions()[headersIndex])})
}

// makeRecords returns the records of the changes that the rules of bucket select for the target.
func (s *subscription) makeRecords(bucket *control.Bucket, changes []feed.Change) (records []record) {
	for index := range changes {
		change := &changes[index]
		key := change.Entry.Key.GetObjectKey().Name
		for _, name := range listEventNames(&change.Entry) {
			for _, rule := range bucket.Notifications {
				if rule.Target == s.key.target && rule.Matches(name, key) {
					records = append(records, s.makeRecord(bucket, rule.ID, name, change))
				}
			}
		}
	}
	return records
}

func (s *subscription) makeRecord(bucket *control.Bucket, ruleID string, name notification.EventName, change *feed.Change) record {
	event := change.MakeEvent(&s.ID, bucket.IsVersioned())
	r := record{
		EventVersion: "2.3", EventSource: "aws:s3", Region: s.options.Region, EventTime: event.Time.Format(timeFormat), EventName: name,
		UserIdentity: identity{event.Owner}, Extension: extension{Origin: event.Origin, Shard: s.ID, IsLatest: event.IsLatest, Versions: event.Versions},
	}
	if strings.HasPrefix(string(name), "ObjectCreated:") || strings.HasPrefix(string(name), "ObjectRemoved:") {
		r.EventVersion = "2.1"
	}
	r.S3.SchemaVersion, r.S3.ConfigurationID = "1.0", ruleID
	r.S3.Bucket.Name, r.S3.Bucket.OwnerIdentity, r.S3.Bucket.ARN = bucket.Name, identity{bucket.Owner}, "arn:aws:s3:::"+bucket.Name
	r.S3.Object = objectDescription{Key: notification.EncodeKey(event.Key), Size: event.Size, ETag: event.ETag, VersionID: event.VersionID, Sequencer: formatSequencer(&change.Entry)}
	return r
}
