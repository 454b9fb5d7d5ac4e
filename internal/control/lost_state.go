package control

import (
	"fmt"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
)

// lostStatePrefix starts the name of a directory of SaveLostState.
const lostStatePrefix = "lost-control-"

// SaveLostState durably copies lost, from which the control group has diverged, to a directory that only the operator removes.
func (s *ConfigurationStore) SaveLostState(lost *Configuration) error {
	directory := s.getPath(fmt.Sprintf("%s%d-%d", lostStatePrefix, lost.GetTerm(), lost.Revision))
	if err := s.fileSystem.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	if err := NewConfigurationStore(s.fileSystem, directory).SaveConfiguration(lost); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.fileSystem, s.directory)
}

// ListLostStates returns the names of the directories of SaveLostState. It may run concurrently with a save.
func (s *ConfigurationStore) ListLostStates() ([]string, error) {
	names, err := s.fileSystem.List(s.directory)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, lostStatePrefix) }), err
}
