package node

import (
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
)

// RestoreControlData makes backup the last known Configuration of the stopped node options.ID, unless it has a newer one.
func RestoreControlData(options Options, backup *control.Configuration) (err error) {
	if !backup.IsMember(options.ID) {
		return fmt.Errorf("node %s is not a member in the backup", options.ID)
	}
	options.applyDefaults()
	directory := options.Config.GetDataDirectory(options.ID)
	lock, err := openDataDirectory(options.FS, directory, options.getIdentity())
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, lock.Close()) }()
	store := control.NewConfigurationStore(options.FS, directory)
	switch known, err := store.LoadConfiguration(); {
	case errors.Is(err, control.ErrDamagedCatalog):
	case err != nil:
		return err
	case known != nil && known.Revision > backup.Revision:
		return fmt.Errorf(`node %s has revision %d of the control data, and the backup only %d; start it and run "epochstore control recover"`, options.ID, known.Revision, backup.Revision)
	}
	return store.SaveConfiguration(backup)
}
