package control

import (
	"bytes"
	"encoding/json"
	"fmt"
	"reflect"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// Command is a change to the Configuration. Each one is defined beside its apply method.
type Command interface {
	// apply modifies c, deterministically. If it returns an error, c is discarded.
	apply(c *Configuration, now time.Time) error
}

// commandTypes gives each command its name in the log.
var commandTypes = map[string]reflect.Type{
	"create_bucket":     reflect.TypeFor[CreateBucket](),
	"set_bucket_grants": reflect.TypeFor[SetBucketGrants](),
	"set_bucket_cors":   reflect.TypeFor[SetBucketCORS](),
	"set_versioning":    reflect.TypeFor[SetBucketVersioning](),
	"mark_bucket":       reflect.TypeFor[BeginBucketDeletion](),
	"unmark_bucket":     reflect.TypeFor[AbortBucketDeletion](),
	"recover_buckets":   reflect.TypeFor[RecoverBuckets](),
	"delete_bucket":     reflect.TypeFor[DeleteBucket](),
	"record_fence":      reflect.TypeFor[RecordDeletionFence](),

	"set_bucket_policy":       reflect.TypeFor[SetBucketPolicy](),
	"set_public_access_block": reflect.TypeFor[SetPublicAccessBlock](),
	"set_object_ownership":    reflect.TypeFor[SetObjectOwnership](),
	"set_bucket_lifecycle":    reflect.TypeFor[SetBucketLifecycle](),
	"set_bucket_feed":         reflect.TypeFor[SetBucketFeed](),
	"set_bucket_encryption":   reflect.TypeFor[SetBucketEncryption](),
	"set_bucket_tags":         reflect.TypeFor[SetBucketTags](),
	"set_bucket_durability":   reflect.TypeFor[SetBucketDurability](),
	"set_bucket_quota":        reflect.TypeFor[SetBucketQuota](),
	"record_quota_usage":      reflect.TypeFor[RecordQuotaUsage](),
	"set_notifications":       reflect.TypeFor[SetBucketNotifications](),
	"set_notification_target": reflect.TypeFor[SetNotificationTarget](),
	"set_bucket_consistency":  reflect.TypeFor[SetBucketConsistency](),
	"set_object_lock":         reflect.TypeFor[SetBucketObjectLock](),

	"open_import":              reflect.TypeFor[OpenImport](),
	"record_import_progress":   reflect.TypeFor[RecordImportProgress](),
	"repeat_import_comparison": reflect.TypeFor[RepeatImportComparison](),
	"close_import":             reflect.TypeFor[CloseImport](),

	"create_user":       reflect.TypeFor[CreateUser](),
	"change_user":       reflect.TypeFor[ChangeUser](),
	"delete_user":       reflect.TypeFor[DeleteUser](),
	"add_access_key":    reflect.TypeFor[AddAccessKey](),
	"revoke_access_key": reflect.TypeFor[RevokeAccessKey](),
	"encrypt_secrets":   reflect.TypeFor[EncryptSecrets](),

	"activate_secrets_key": reflect.TypeFor[ActivateSecretsKey](),
	"reencrypt_secrets":    reflect.TypeFor[ReencryptSecrets](),

	"register_certificates": reflect.TypeFor[RegisterCertificates](),
	"revoke_certificates":   reflect.TypeFor[RevokeCertificates](),
	"record_audit_entries":  reflect.TypeFor[RecordAuditEntries](),

	"merge_catalog":       reflect.TypeFor[MergeCatalog](),
	"merge_configuration": reflect.TypeFor[MergeConfiguration](),
	"keep_revived_bucket": reflect.TypeFor[KeepRevivedBucket](),
	"confirm_creation":    reflect.TypeFor[ConfirmBucketCreation](),

	"record_backlog_summary":    reflect.TypeFor[RecordBacklogSummary](),
	"record_watermark_transfer": reflect.TypeFor[RecordWatermarkTransfer](),

	"advance_revision":      reflect.TypeFor[AdvanceRevision](),
	"record_encryption":     reflect.TypeFor[RecordEncryption](),
	"raise_cluster_version": reflect.TypeFor[RaiseClusterVersion](),

	"begin_epoch":      reflect.TypeFor[BeginEpoch](),
	"activate_epoch":   reflect.TypeFor[ActivateEpoch](),
	"abort_switchover": reflect.TypeFor[AbortSwitchover](),
	"end_forwarding":   reflect.TypeFor[EndForwarding](),
	"record_shipped":   reflect.TypeFor[RecordShipped](),
	"record_copies":    reflect.TypeFor[RecordRetainedCopies](),
	"record_holds":     reflect.TypeFor[RecordHeldCopies](),
	"record_serving":   reflect.TypeFor[RecordServing](),

	"register_disks":         reflect.TypeFor[RegisterDisks](),
	"retire_disk":            reflect.TypeFor[RetireDisk](),
	"finish_disk_evacuation": reflect.TypeFor[FinishDiskEvacuation](),

	"change_nodes":         reflect.TypeFor[ChangeNodes](),
	"cancel_removals":      reflect.TypeFor[CancelRemovals](),
	"retire_node":          reflect.TypeFor[RetireNode](),
	"set_replicas":         reflect.TypeFor[SetReplicas](),
	"finish_move":          reflect.TypeFor[FinishMove](),
	"set_voters":           reflect.TypeFor[SetVoters](),
	"finish_voter_change":  reflect.TypeFor[FinishVoterChange](),
	"rebuild_cluster":      reflect.TypeFor[RebuildCluster](),
	"finish_rebuild":       reflect.TypeFor[FinishRebuild](),
	"begin_reconciliation": reflect.TypeFor[BeginReconciliation](),
	"restore_shards":       reflect.TypeFor[RestoreShards](),
	"finish_restore":       reflect.TypeFor[FinishRestore](),
	"write_off_bodies":     reflect.TypeFor[WriteOffBodies](),
	"record_health":        reflect.TypeFor[RecordHealth](),
	"change_settings":      reflect.TypeFor[ChangeSettings](),
}

// windowedCommands are those that S3 users can cause in any number.
var windowedCommands = []reflect.Type{
	reflect.TypeFor[CreateBucket](), reflect.TypeFor[SetBucketGrants](), reflect.TypeFor[SetBucketCORS](), reflect.TypeFor[BeginBucketDeletion](),
	reflect.TypeFor[SetBucketVersioning](), reflect.TypeFor[SetBucketPolicy](), reflect.TypeFor[SetPublicAccessBlock](),
	reflect.TypeFor[SetObjectOwnership](), reflect.TypeFor[SetBucketLifecycle](), reflect.TypeFor[ConfirmBucketCreation](),
	reflect.TypeFor[SetBucketConsistency](), reflect.TypeFor[SetBucketTags](), reflect.TypeFor[SetBucketFeed](),
	reflect.TypeFor[SetBucketDurability](), reflect.TypeFor[SetBucketNotifications](), reflect.TypeFor[SetBucketObjectLock](),
	reflect.TypeFor[OpenImport](), reflect.TypeFor[RecordImportProgress](),
	reflect.TypeFor[SetBucketEncryption](), reflect.TypeFor[SetBucketQuota](), reflect.TypeFor[RecordQuotaUsage](),
}

// Submission is the encoding of a Command on the wire and in the log.
type Submission struct {
	// RequestID is random. It makes a repeated submission apply at most once.
	RequestID string          `json:"request_id"`
	Time      time.Time       `json:"time"`
	Name      string          `json:"name"`
	Arguments json.RawMessage `json:"arguments"`
	Origin    Origin          `json:"origin,omitzero"`
	// Actor is nil for a command that a node submits on its own behalf. The leader sets it for an operator.
	Actor *Actor `json:"actor,omitempty"`
}

// NewSubmission encodes command.
func NewSubmission(requestID string, command Command, now time.Time) (Submission, error) {
	for name, commandType := range commandTypes {
		if commandType == reflect.TypeOf(command) {
			arguments, err := json.Marshal(command)
			return Submission{RequestID: requestID, Time: now.UTC(), Name: name, Arguments: arguments}, err
		}
	}
	return Submission{}, fmt.Errorf("control command %T has no name", command)
}

// IsWindowed reports whether S3 users can cause any number of submissions like s, so that their sender must bound them.
func (s *Submission) IsWindowed() bool {
	return slices.Contains(windowedCommands, commandTypes[s.Name])
}

func (s *Submission) decodeCommand() (Command, error) {
	commandType, found := commandTypes[s.Name]
	if !found {
		return nil, fmt.Errorf("control command %q is unknown to this version", s.Name)
	}
	command := reflect.New(commandType).Interface().(Command)
	decoder := json.NewDecoder(bytes.NewReader(s.Arguments))
	decoder.DisallowUnknownFields() // A replica that ignored a later release's field would diverge.
	if err := decoder.Decode(command); err != nil {
		return nil, fmt.Errorf("decode control command %q: %w", s.Name, err)
	}
	return command, nil
}

// Apply returns the Configuration that results from command, or the command's refusal.
func (c *Configuration) Apply(command Command, now time.Time) (_ *Configuration, err error) {
	// Arguments such as a shard out of range panic on every replica alike, and leave c intact.
	defer func() {
		if cause := recover(); cause != nil {
			err = newInvalidError("control command %T is malformed: %v", command, cause)
		}
	}()
	next, err := c.clone()
	if err != nil {
		return nil, err
	}
	if err := command.apply(next, now); err != nil {
		return nil, err
	}
	// A slow drain changes its summary often, an import its progress and a shard its held copies, which must not invalidate the plans of other commands.
	commandType := reflect.Indirect(reflect.ValueOf(command)).Type()
	isSummary := commandType == reflect.TypeFor[RecordBacklogSummary]() || commandType == reflect.TypeFor[RecordImportProgress]() || commandType == reflect.TypeFor[RecordHeldCopies]()
	if !isSummary && (next.CatalogRevision == c.CatalogRevision || next.Epoch != c.Epoch) {
		next.recordTopologyChanges(c)
		next.TopologyRevision = next.Revision + 1
	}
	if len(next.Imports) > 0 && next.countWriteOffs() != c.countWriteOffs() {
		next.restartImportComparisons()
	}
	if c.ClusterVersion >= release.VersionSettledKeys {
		next.ChangedAt = now.UTC()
	}
	next.Revision++
	return next, nil
}
