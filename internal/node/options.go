package node

import (
	"cmp"
	"crypto/tls"
	"fmt"
	"log/slog"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
	"github.com/epochstore/epochstore/internal/storage/pagecache"
	"github.com/epochstore/epochstore/internal/topology"
)

// segmentsPerCheckpoint equals the ratio of the defaults of multiraft and segmentlog.
const segmentsPerCheckpoint = 2

// Options configures a Node. Config, ID and OnFatal are required. The other fields default to the
// operating system's disk, network and clock.
type Options struct {
	Config *config.File
	ID     topology.NodeID
	// OnFatal is called when the node can no longer give right answers, as after a failed fsync.
	// It must stop the node.
	OnFatal func(error)
	Logger  *slog.Logger
	// IsDiskRestored states that the data directory is a copy, such as a block snapshot, that the disk token does not expose.
	// Its replicas then cannot form a quorum that lacks later writes. It is off by default, because such a start needs
	// both peers of each shard. Set it for the first start on such a copy (journal/restored-disks.md).
	IsDiskRestored bool

	FS              vfs.FS
	GetFileID       func(path string) (FileID, error) // For the files of FS.
	TLS             *tls.Config                       // Defaults to the node's files in certificate_directory.
	SecretsKey      *pki.SecretsKey                   // Defaults to the key in certificate_directory, except on a witness.
	MasterKey       masterkey.Provider                // Defaults to the [[master_key]] entries of the node's site, if any.
	ListenPeer      transport.ListenFunc
	DialPeer        transport.DialFunc
	ListenClient    transport.ListenFunc // For the S3 and admin addresses.
	GetProcessUsage func() (cpuSeconds float64, memoryBytes, peakMemoryBytes uint64)
	Now             func() time.Time // The wall clock.
	// ConfineProcess, unless nil, limits the process to part of the machine's cores until release is called.
	ConfineProcess func() (release func())

	// SegmentSize and MemoryBytes override the defaults of segmentlog.Options and rowstore.Options.
	SegmentSize int
	MemoryBytes int
	MinCellSize int // Overrides the default of packstore.Options.

	// OnShardViolation is nil except in tests. It is the argument of shard.Shard.WithViolationHandler.
	OnShardViolation func(error)
}

func (o *Options) getIdentity() identity {
	return identity{diskFormatVersion, o.Config.DeploymentID, o.ID, o.Config.ShardCount}
}

// newInitialConfiguration derives the deployment's first Configuration from the file. A witness leaves out the root user.
func (o *Options) newInitialConfiguration() (*control.Configuration, error) {
	file := o.Config
	initial := control.InitialOptions{
		Nodes:                    file.GetInitialNodes(),
		ShardCount:               file.ShardCount,
		SecretsKey:               o.SecretsKey,
		CreatedAt:                file.CreatedAt,
		IsEncrypted:              file.IsCreatedEncrypted,
		DisableAutomaticFailover: !file.AutomaticFailover,
	}
	if o.ID.GetSite() != topology.Witness {
		if file.Root.SecretKey == "" {
			return nil, fmt.Errorf("root.secret_key is missing, and node %s is not a witness", o.ID)
		}
		initial.RootKey = control.AccessKey{ID: file.Root.AccessKey, Secret: control.Secret(file.Root.SecretKey)}
	}
	return control.NewInitialConfiguration(initial)
}

func (o *Options) applyDefaults() {
	o.Logger = cmp.Or(o.Logger, slog.Default())
	o.SegmentSize = cmp.Or(o.SegmentSize, o.Config.SegmentSize)
	o.MemoryBytes = cmp.Or(o.MemoryBytes, o.Config.IndexMemoryBytes)
	o.FS = cmp.Or(o.FS, pagecache.DefaultFS)
	if o.MasterKey == nil {
		o.MasterKey = o.Config.GetMasterKey(o.ID.GetSite())
	}
	if o.GetFileID == nil {
		o.GetFileID = getFileID
	}
	if o.GetProcessUsage == nil {
		o.GetProcessUsage = admin.GetProcessUsage
	}
	if o.ListenClient == nil {
		o.ListenClient = transport.ListenTCP
	}
	if o.DialPeer == nil {
		o.DialPeer = transport.DialTCP
	}
	if o.Now == nil {
		o.Now = time.Now
	}
}

func (o *Options) loadSecretsKey() (err error) {
	if o.SecretsKey != nil || o.ID.GetSite() == topology.Witness {
		return nil
	}
	if o.Config.SecretsKeyID == "" {
		o.Logger.Warn(`secret keys are stored unencrypted until "epochstore encrypt-secrets" has run`)
	}
	o.SecretsKey, err = o.Config.LoadSecretsKey()
	return err
}
