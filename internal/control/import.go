package control

import (
	"crypto/x509"
	"fmt"
	"maps"
	"net/url"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/topology"
)

// Every message with a Configuration carries its imports, so they are bounded.
const (
	maxImportCount       = 16
	maxImportSourceSize  = 16 << 10
	importRegisterPrefix = "import/"
)

// ImportSource is a bucket in another S3 store.
type ImportSource struct {
	Endpoint        string    `json:"endpoint"`
	Region          string    `json:"region"`
	Bucket          string    `json:"bucket"`
	AccessKeyID     string    `json:"access_key_id"`
	EncryptedSecret []byte    `json:"encrypted_secret"`
	EncryptionKeyID pki.KeyID `json:"encryption_key_id,omitempty"`
	AuthorityPEM    string    `json:"authority_pem,omitempty"` // Empty for the system's roots.
	// Grantees maps the canonical user IDs in the source's ACLs to users of this deployment.
	Grantees map[string]object.UserID `json:"grantees,omitempty"`
}

// getSecretName binds the ciphertext to the endpoint, so that it cannot be used for another.
func (s *ImportSource) getSecretName() string { return importRegisterPrefix + s.Endpoint }

// SetSecret stores the secret access key. Endpoint must be set.
func (s *ImportSource) SetSecret(secret string, encryptionKey *pki.EncryptionKey) {
	s.EncryptedSecret, s.EncryptionKeyID = encryptionKey.Encrypt(s.getSecretName(), secret), encryptionKey.ID
}

// DecryptSecret reverses SetSecret.
func (s *ImportSource) DecryptSecret(secretsKey *pki.SecretsKey) (string, error) {
	return secretsKey.Decrypt(s.EncryptionKeyID, s.getSecretName(), s.EncryptedSecret)
}

// Validate checks the form of s. Its errors do not quote Endpoint, which may hold a password.
func (s *ImportSource) Validate() error {
	size := len(s.Endpoint) + len(s.Region) + len(s.Bucket) + len(s.AccessKeyID) + len(s.EncryptedSecret) + len(s.AuthorityPEM) + len(fmt.Sprint(s.Grantees))
	switch endpoint, err := url.Parse(s.Endpoint); {
	case err != nil || endpoint.Hostname() == "" || (s.Endpoint != "http://"+endpoint.Host && s.Endpoint != "https://"+endpoint.Host):
		return newInvalidError("the endpoint must have the form http://HOST[:PORT] or https://HOST[:PORT]")
	case s.Bucket == "" || strings.ContainsAny(s.Bucket, "/?#%"):
		return newInvalidError("%q is not the name of a source bucket", s.Bucket)
	case s.Region == "" || s.AccessKeyID == "" || len(s.EncryptedSecret) == 0:
		return newInvalidError("the source needs a region, an access key ID and a secret")
	case s.AuthorityPEM != "" && !x509.NewCertPool().AppendCertsFromPEM([]byte(s.AuthorityPEM)):
		return newInvalidError("the certificate authority of the source has no certificate in PEM format")
	case size > maxImportSourceSize:
		return newInvalidError("the description of the source has %d bytes; the limit is %d", size, maxImportSourceSize)
	}
	return nil
}

// ImportPassKind selects one of the passes over the source's listing.
type ImportPassKind uint8

// The count runs beside the copy, and the comparison follows it.
const (
	ImportCount ImportPassKind = iota
	ImportCopy
	ImportComparison
)

// ImportPass is the checkpoint of one pass.
type ImportPass struct {
	Sequence   uint64        `json:"sequence"`         // Rises with each change.
	Cursor     string        `json:"cursor,omitempty"` // The counts cover every key up to and including it.
	IsComplete bool          `json:"is_complete"`
	Elapsed    time.Duration `json:"elapsed"`
	LastError  string        `json:"last_error,omitempty"` // Set while the pass is retrying.
	ImportCounts
}

// ImportCounts describes a range of the source's keys.
type ImportCounts struct {
	KeyCount     int64 `json:"key_count"`
	VersionCount int64 `json:"version_count"`
	ByteCount    int64 `json:"byte_count"`
	// ChangedCount counts the keys that users have written or deleted here, and FailedCount those that are missing or differ.
	ChangedCount int64           `json:"changed_count"`
	FailedCount  int64           `json:"failed_count"`
	Failures     []ImportFailure `json:"failures,omitempty"` // The first few.
}

// ImportFailure is a key that is missing or differs from the source.
type ImportFailure struct {
	Key    string `json:"key"`
	Reason string `json:"reason"`
}

// Add includes the following range in c.
func (c *ImportCounts) Add(other ImportCounts) {
	const maxFailureCount = 5
	c.KeyCount += other.KeyCount
	c.VersionCount += other.VersionCount
	c.ByteCount += other.ByteCount
	c.ChangedCount += other.ChangedCount
	c.FailedCount += other.FailedCount
	c.Failures = slices.Concat(c.Failures, other.Failures)
	c.Failures = c.Failures[:min(len(c.Failures), maxFailureCount)]
}

// Import is the open import of one bucket.
type Import struct {
	Bucket BucketReference `json:"bucket"`
	// Revision is the CatalogRevision that opened the import or last replaced its Source.
	Revision uint64                           `json:"revision"`
	Source   ImportSource                     `json:"source"`
	Passes   [ImportComparison + 1]ImportPass `json:"passes"`
	// AdvancedAt is when the copy or the comparison last started or moved its cursor.
	AdvancedAt time.Time `json:"advanced_at"`
}

// ListImportingBuckets returns the keys of Imports in ascending order.
func (c *Configuration) ListImportingBuckets() []object.BucketID {
	return slices.Sorted(maps.Keys(c.Imports))
}

// FindImport returns the open import of the named bucket.
func (c *Configuration) FindImport(bucketName string) (*Import, error) {
	for _, id := range c.ListImportingBuckets() {
		if c.Imports[id].Bucket.Name == bucketName {
			return c.Imports[id], nil
		}
	}
	return nil, newInvalidError("bucket %q has no open import", bucketName)
}

// checkNotImporting refuses an operation on a bucket whose keys may not all have arrived.
func (c *Configuration) checkNotImporting(bucket BucketReference) error {
	if c.Imports[bucket.ID] != nil {
		return newInvalidError("bucket %q has an open import, which an operator must close first", bucket.Name)
	}
	return nil
}

// recordImportChange gives the opening or closing of an import a CatalogRevision, by which shards fence gateways that have missed it.
func (c *Configuration) recordImportChange(id object.BucketID) {
	if bucket := c.FindBucketByID(id); bucket != nil {
		c.changeCatalog(newBucketRow(*bucket))
	}
	c.ImportRevision = c.CatalogRevision
}

func (c *Configuration) removeImport(id object.BucketID) {
	delete(c.Imports, id)
	c.recordImportChange(id)
}

func makeImportRegister(id object.BucketID) RegisterName {
	return RegisterName(importRegisterPrefix + strconv.FormatUint(uint64(id), 10))
}

// mergeImports closes the imports that replaced has closed. It opens none, because the
// cluster of a group that did not know of an import has collected the tombstones that it needs.
func (c *Configuration) mergeImports(replaced *Configuration) {
	for _, id := range c.ListImportingBuckets() {
		if replaced.Imports[id] == nil && replaced.ChangeRevisions[makeImportRegister(id)] != 0 {
			c.removeImport(id)
		}
	}
}

// OpenImport opens an import, or replaces the credentials and the grantees of an open one.
type OpenImport struct {
	Bucket BucketReference
	Source ImportSource
}

// GetClusterVersion implements release.VersionedCommand.
func (OpenImport) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (o OpenImport) apply(c *Configuration, now time.Time) error {
	bucket, err := c.FindBucket(o.Bucket)
	if err != nil {
		return err
	}
	if err := c.CheckImportPreconditions(bucket, &o.Source); err != nil {
		return err
	}
	if c.Imports == nil {
		c.Imports = map[object.BucketID]*Import{}
	}
	if c.Imports[bucket.ID] == nil {
		c.Imports[bucket.ID] = &Import{Bucket: o.Bucket, AdvancedAt: now}
	}
	c.recordChange(makeImportRegister(bucket.ID))
	c.recordImportChange(bucket.ID)
	c.Imports[bucket.ID].Source, c.Imports[bucket.ID].Revision = o.Source, c.CatalogRevision
	return nil
}

func (o OpenImport) isOutdated(c *Configuration, origin Origin) bool {
	return c.ChangeRevisions[makeImportRegister(o.Bucket.ID)] > origin.Revision
}

// CheckImportPreconditions returns the error with which OpenImport would be refused.
func (c *Configuration) CheckImportPreconditions(bucket *Bucket, source *ImportSource) error {
	if err := source.Validate(); err != nil {
		return err
	}
	switch open := c.Imports[bucket.ID]; {
	case c.ClusterVersion < release.VersionSettledKeys:
		return newInvalidError("an import needs cluster version %d, but the deployment has %d", release.VersionSettledKeys, c.ClusterVersion)
	case bucket.Deleting:
		return ErrNoSuchBucket
	case bucket.GuardsLocks():
		return newInvalidError("bucket %q has object lock, which an import does not support; enable it after the import is closed", bucket.Name)
	case open == nil && len(c.Imports) >= maxImportCount:
		return newInvalidError("%d imports are open, which is the limit", maxImportCount)
	case open != nil && (open.Source.Endpoint != source.Endpoint || open.Source.Bucket != source.Bucket):
		return newInvalidError("bucket %q has an open import from %s/%s", bucket.Name, open.Source.Endpoint, open.Source.Bucket)
	}
	for _, id := range slices.Sorted(maps.Values(source.Grantees)) {
		if c.GetUser(id) == nil {
			return newInvalidError("no user has the ID %q", id)
		}
	}
	return c.checkEncryptionKey(source.EncryptionKeyID)
}

// RecordImportProgress replaces a checkpoint. Pass has the Sequence of the one that it replaces.
type RecordImportProgress struct {
	Bucket   object.BucketID
	Revision uint64 // Of the Import.
	Kind     ImportPassKind
	Pass     ImportPass
}

// GetClusterVersion implements release.VersionedCommand.
func (RecordImportProgress) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (r RecordImportProgress) apply(c *Configuration, now time.Time) error {
	open := c.Imports[r.Bucket]
	if open == nil || open.Revision != r.Revision || open.Passes[r.Kind].Sequence != r.Pass.Sequence {
		return newInvalidError("checkpoint %d of the import of bucket %d has been replaced", r.Pass.Sequence, r.Bucket)
	}
	if r.Kind != ImportCount && (r.Pass.IsComplete || r.Pass.Cursor != open.Passes[r.Kind].Cursor) {
		open.AdvancedAt = now
	}
	open.Passes[r.Kind] = r.Pass
	open.Passes[r.Kind].Sequence++
	return nil
}

func (r RecordImportProgress) isOutdated(c *Configuration, origin Origin) bool {
	return c.ChangeRevisions[makeImportRegister(r.Bucket)] > origin.Revision
}

// RepeatImportComparison starts the comparison again, which also imports each missing key.
type RepeatImportComparison struct {
	BucketName string
}

// GetClusterVersion implements release.VersionedCommand.
func (RepeatImportComparison) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (r RepeatImportComparison) apply(c *Configuration, now time.Time) error {
	open, err := c.FindImport(r.BucketName)
	if err == nil {
		open.Passes[ImportComparison] = ImportPass{Sequence: open.Passes[ImportComparison].Sequence + 1}
		open.AdvancedAt = now
	}
	return err
}

// CloseImport ends an import and discards the source's key. Unless IsForced, every key must have arrived.
type CloseImport struct {
	BucketName string
	IsForced   bool
}

// GetClusterVersion implements release.VersionedCommand.
func (CloseImport) GetClusterVersion() release.ClusterVersion { return release.VersionSettledKeys }

func (l CloseImport) apply(c *Configuration, _ time.Time) error {
	open, err := c.FindImport(l.BucketName)
	if err != nil {
		return err
	}
	switch comparison := &open.Passes[ImportComparison]; {
	case l.IsForced:
	case !comparison.IsComplete:
		return newInvalidError("the comparison of bucket %q has not ended; pass --force to give up the keys that have not arrived", l.BucketName)
	case comparison.FailedCount > 0:
		return newInvalidError("%d keys of bucket %q are missing or differ from the source; pass --force to accept that", comparison.FailedCount, l.BucketName)
	case c.HasUndrainedEpoch():
		return newInvalidError("an undrained epoch may hold imported keys of bucket %q; wait for the drain, or pass --force", l.BucketName)
	}
	c.recordChange(makeImportRegister(open.Bucket.ID))
	c.removeImport(open.Bucket.ID)
	return nil
}

// countWriteOffs returns a number that changes when an epoch is abandoned, or a cluster or a shard is rebuilt or restored.
func (c *Configuration) countWriteOffs() (count uint64) {
	for _, record := range c.Epochs {
		if record.State == EpochAbandoned {
			count++
		}
	}
	for _, cluster := range c.Clusters {
		for id := range topology.ShardID(c.ShardCount) {
			count += uint64(cluster.GetShardIncarnation(id))
		}
	}
	return count
}

// restartImportComparisons follows the loss of acknowledged writes, which may have been imports.
func (c *Configuration) restartImportComparisons() {
	for _, open := range c.Imports {
		open.Passes[ImportComparison] = ImportPass{Sequence: open.Passes[ImportComparison].Sequence + 1}
	}
}
