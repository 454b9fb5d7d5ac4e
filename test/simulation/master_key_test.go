package simulation

import (
	"errors"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/storage/masterkey"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// createMasterKeys takes effect at each machine's next start.
func (d *deployment) createMasterKeys() {
	d.masterKeys = map[topology.Site]masterkey.File{}
	for _, site := range []topology.Site{topology.ClusterA, topology.ClusterB, topology.Witness} {
		d.masterKeys[site] = masterkey.File{FS: vfs.NewMem(), Path: "/master.key"}
		require.NoError(d.t, d.masterKeys[site].Create())
	}
}

func (m *machine) getMasterKey() masterkey.Provider {
	if keyFile, found := m.deployment.masterKeys[m.id.GetSite()]; found {
		return keyFile
	}
	return nil
}

// openDataFiles returns disk, which is m's or a copy, with the content of its data directory decrypted.
func (m *machine) openDataFiles(disk vfs.FS) vfs.FS {
	files, err := node.OpenDataFiles(node.Options{FS: disk, Config: m.deployment.config, ID: m.id, MasterKey: m.getMasterKey()})
	if errors.Is(err, fs.ErrNotExist) { // No node has started on it.
		return disk
	}
	return require.Value(files, err)
}
