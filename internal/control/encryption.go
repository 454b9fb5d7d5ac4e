package control

import (
	"errors"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

// RecordEncryption states that no member has plaintext left. It cannot be undone.
type RecordEncryption struct{ Revision uint64 }

// GetClusterVersion implements release.VersionedCommand.
func (RecordEncryption) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (r RecordEncryption) apply(c *Configuration, _ time.Time) error {
	c.IsEncrypted = true
	return c.checkRevision(r.Revision)
}

// RewriteOutdatedFiles encrypts the files of the store and of its lost states under the current data key. No save may run meanwhile.
func (s *ConfigurationStore) RewriteOutdatedFiles() error {
	names, err := s.fileSystem.List(s.directory)
	slices.Sort(names) // A temporary file follows the file whose rewrite replaces it.
	for _, name := range names {
		isOwnFile := slices.ContainsFunc([]string{configurationFileName, successorFileName, recoveryFileName, catalogFilePrefix, AuditOutboxFileName}, func(prefix string) bool {
			return strings.HasPrefix(name, prefix)
		})
		if isOwnFile {
			err = errors.Join(err, s.rewriteIfOutdated(name))
		} else if strings.HasPrefix(name, lostStatePrefix) {
			err = errors.Join(err, NewConfigurationStore(s.fileSystem, s.getPath(name)).RewriteOutdatedFiles())
		}
	}
	return err
}

func (s fileStore) rewriteIfOutdated(name string) error {
	if isOutdated, err := encryptedfs.IsOutdated(s.fileSystem, s.getPath(name)); err != nil || !isOutdated {
		return err
	}
	if name == probeFileName || strings.HasSuffix(name, atomicfile.TemporarySuffix) {
		return s.remove(name)
	}
	content, err := atomicfile.Read(s.fileSystem, s.getPath(name))
	if err != nil {
		return err
	}
	if err = atomicfile.Write(s.fileSystem, s.getPath(name), content); err != nil { // A partial copy must not keep the space of a full disk.
		if removeError := s.remove(name + atomicfile.TemporarySuffix); !errors.Is(removeError, fs.ErrNotExist) {
			err = errors.Join(err, removeError)
		}
	}
	return err
}
