package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"reflect"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/maintenance/encryption"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
)

// plaintextEntries of a data directory hold no name, metadata or body, and are accessed through Options.FS.
var plaintextEntries = []string{identityFile, identityFile + atomicfile.TemporarySuffix, tokenFile, tokenFile + atomicfile.TemporarySuffix, probeFile, "lost+found"}

// dataDirectory is a locked data directory with its data keys. It implements encryption.Directory.
type dataDirectory struct {
	io.Closer // The lock.
	options   Options
	path      string
	// files accesses all entries but plaintextEntries and packs. It is Options.FS without a master key, and otherwise encrypting.
	files          vfs.FS
	encrypting     *encryptedfs.FS
	wrappedKeys    *masterkey.Wrapped
	outdatedAtOpen []encryptedfs.OutdatedFile
}

// unlockDataDirectory is openDataDirectory for the node of options. If the master key is wrong or unavailable, it changes no file.
func unlockDataDirectory(options Options) (*dataDirectory, error) {
	d := &dataDirectory{options: options, path: options.Config.GetDataDirectory(options.ID), files: options.FS}
	firstKeys, wrappedFirstKeys, err := d.loadKeys()
	if err != nil {
		return nil, fmt.Errorf("data directory %s is unchanged: %w", d.path, err)
	}
	if d.Closer, err = openDataDirectory(options.FS, d.path, options.getIdentity()); err != nil {
		return nil, err
	}
	switch stored, readError := readIdentity(options.FS, d.path); {
	case readError != nil:
		err = readError
	case !reflect.DeepEqual(stored.DataKeys, d.wrappedKeys):
		err = errors.New("another process has changed its data keys during the start")
	case options.MasterKey != nil && d.wrappedKeys == nil:
		err = d.storeKeysIfUnused(firstKeys, wrappedFirstKeys)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("data directory %s: %w", d.path, err), d.Close())
	}
	return d, nil
}

// loadKeys only reads. For a directory that has no data keys, it returns new ones.
func (d *dataDirectory) loadKeys() (firstKeys encryptedfs.Keyring, wrappedFirstKeys masterkey.Wrapped, err error) {
	ctx, masterKey := context.Background(), d.options.MasterKey
	keys, err := d.unwrapStoredKeys(ctx)
	if err != nil || masterKey == nil {
		return firstKeys, wrappedFirstKeys, err
	}
	d.encrypting = encryptedfs.New(d.options.FS, keys)
	if d.files = d.encrypting; d.wrappedKeys != nil {
		d.outdatedAtOpen, err = d.ListOutdatedFiles()
		return firstKeys, wrappedFirstKeys, err
	}
	firstKeys = keys.WithNewKey()
	if wrappedFirstKeys, err = masterKey.Wrap(ctx, firstKeys.Encode()); err == nil {
		err = encryption.VerifyWrappedKeys(ctx, masterKey, firstKeys, wrappedFirstKeys)
	}
	return firstKeys, wrappedFirstKeys, err
}

// unwrapStoredKeys sets d.wrappedKeys. It leaves a missing, corrupt or foreign identityFile to openDataDirectory.
func (d *dataDirectory) unwrapStoredKeys(ctx context.Context) (encryptedfs.Keyring, error) {
	stored, err := readIdentity(d.options.FS, d.path)
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, atomicfile.ErrCorrupt) {
		return encryptedfs.Keyring{}, nil
	}
	if err != nil || stored.DataKeys == nil || stored.identity != d.options.getIdentity() {
		return encryptedfs.Keyring{}, err
	}
	if d.wrappedKeys = stored.DataKeys; d.options.MasterKey == nil {
		return encryptedfs.Keyring{}, fmt.Errorf("it is encrypted under master key %s, but %s has no [[master_key]]", d.wrappedKeys.MasterKeyID, d.options.Config.Path)
	}
	encoded, err := d.options.MasterKey.Unwrap(ctx, *d.wrappedKeys)
	if err != nil {
		return encryptedfs.Keyring{}, fmt.Errorf("it is encrypted under master key %s, which is unavailable: %w", d.wrappedKeys.MasterKeyID, err)
	}
	return encryptedfs.ParseKeyring(encoded)
}

// storeKeysIfUnused encrypts a new directory from its first byte. Any other waits for the cluster version.
func (d *dataDirectory) storeKeysIfUnused(keys encryptedfs.Keyring, wrapped masterkey.Wrapped) error {
	if name, err := findUsedEntry(d.options.FS, d.path); err != nil || name != "" {
		return err
	}
	return d.StoreKeys(keys, wrapped)
}

func (d *dataDirectory) GetFS() *encryptedfs.FS { return d.encrypting }

func (d *dataDirectory) GetWrappedKeys() *masterkey.Wrapped { return d.wrappedKeys }

func (d *dataDirectory) StoreKeys(keys encryptedfs.Keyring, wrapped masterkey.Wrapped) error {
	stored := storedIdentity{identity: d.options.getIdentity(), DataKeys: &wrapped}
	stored.FormatVersion = encryptedDiskFormatVersion
	if err := atomicfile.WriteJSON(d.options.FS, d.options.FS.PathJoin(d.path, identityFile), stored); err != nil {
		return fmt.Errorf("store the data keys: %w", err)
	}
	d.wrappedKeys = &wrapped
	d.encrypting.SetKeys(keys)
	return nil
}

func (d *dataDirectory) ListOutdatedFiles() ([]encryptedfs.OutdatedFile, error) {
	excluded := []string{d.options.Config.GetDefaultPackDirectory(d.options.ID)}
	if self, err := d.options.Config.FindNode(d.options.ID); err == nil {
		excluded = append(excluded, d.options.Config.ListPackDirectories(self)...)
	}
	for _, name := range plaintextEntries {
		excluded = append(excluded, d.files.PathJoin(d.path, name))
	}
	for _, name := range []string{tokenFile, probeFile} { // Those of a quarantined replicaDirectory.
		excluded = append(excluded, d.files.PathJoin(d.path, quarantineDirectory, d.files.PathBase(name)))
	}
	return d.encrypting.ListOutdatedFiles(d.path, func(path string) bool { return slices.Contains(excluded, path) })
}

func (d *dataDirectory) SyncRemovals() (err error) {
	for _, name := range []string{"", replicaDirectory, LogDirectory, rowDirectory} {
		err = errors.Join(err, atomicfile.SyncDirectory(d.files, d.files.PathJoin(d.path, name)))
	}
	return err
}

// OpenDataFiles returns a file system that reads the files of a node's data directory, which may be in use.
// It uses only FS, Config, ID and MasterKey of options.
func OpenDataFiles(options Options) (vfs.FS, error) {
	options.applyDefaults()
	d := &dataDirectory{options: options, path: options.Config.GetDataDirectory(options.ID)}
	if stored, err := readIdentity(options.FS, d.path); err != nil {
		return nil, err
	} else if expected := options.getIdentity(); stored.DeploymentID != expected.DeploymentID || stored.Node != expected.Node {
		return nil, fmt.Errorf("data directory %s belongs to node %s of deployment %s", d.path, stored.Node, stored.DeploymentID)
	}
	keys, err := d.unwrapStoredKeys(context.Background())
	if err != nil {
		return nil, fmt.Errorf("data directory %s: %w", d.path, err)
	}
	return encryptedfs.New(options.FS, keys), nil
}
