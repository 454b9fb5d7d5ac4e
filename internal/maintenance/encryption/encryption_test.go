package encryption

import (
	"log/slog"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// emptyDirectory is a Directory without files.
type emptyDirectory struct {
	files   *encryptedfs.FS
	wrapped *masterkey.Wrapped
	isFull  atomic.Bool
}

func (d *emptyDirectory) GetFS() *encryptedfs.FS                               { return d.files }
func (d *emptyDirectory) GetWrappedKeys() *masterkey.Wrapped                   { return d.wrapped }
func (*emptyDirectory) ListOutdatedFiles() ([]encryptedfs.OutdatedFile, error) { return nil, nil }
func (*emptyDirectory) SyncRemovals() error                                    { return nil }

func (d *emptyDirectory) StoreKeys(keys encryptedfs.Keyring, wrapped masterkey.Wrapped) error {
	if d.isFull.Load() {
		return syscall.ENOSPC
	}
	d.wrapped = &wrapped
	d.files.SetKeys(keys)
	return nil
}

func TestFullDiskDuringARotationIsNoErrorOfTheMasterKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		key := masterkey.File{FS: vfs.NewMem(), Path: "master.key"}
		require.NoError(t, key.Create())
		directory := &emptyDirectory{files: encryptedfs.New(vfs.NewMem(), encryptedfs.Keyring{})}
		service := Start(Options{Directory: directory, MasterKey: key, MayEncrypt: func() bool { return true }, Logger: slog.New(slog.DiscardHandler)})
		defer service.Close()
		waitForStatus := func() Status {
			time.Sleep(2*keyCheckInterval + pollInterval/2)
			return service.GetStatus()
		}
		earlierID := waitForStatus().MasterKeyID

		directory.isFull.Store(true)
		newID := require.Value(key.Rotate())
		if status := waitForStatus(); status.KeyError != "" || !strings.Contains(status.StoreError, syscall.ENOSPC.Error()) || status.MasterKeyID != earlierID {
			t.Errorf("the status on a full disk is %+v, expected only a StoreError, and master key %s", status, earlierID)
		}
		directory.isFull.Store(false)
		if status, expected := waitForStatus(), (Status{State: StateEncrypted, MasterKeyID: newID}); status != expected {
			t.Errorf("the status with free space is %+v, expected %+v", status, expected)
		}
		require.NoError(t, key.FS.Remove(key.Path))
		if status := waitForStatus(); status.KeyError == "" || status.StoreError != "" {
			t.Errorf("the status without the key file is %+v, expected only a KeyError", status)
		}
	})
}
