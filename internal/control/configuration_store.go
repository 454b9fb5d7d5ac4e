package control

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/atomicfile"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

const (
	// catalogFileSlack is how far a catalog file may exceed twice the size of its live rows before it is rewritten.
	catalogFileSlack = 1 << 20
	// maxCatalogPartCount bounds the files that a start reads.
	maxCatalogPartCount = 32
)

// ErrDamagedCatalog means that the node must fetch the catalog from another one.
var ErrDamagedCatalog = errors.New("the catalog file is damaged")

// catalogFile describes the committed prefix of a file with one catalogRow per line.
// A later row replaces an earlier one.
type catalogFile struct {
	Slot   int    `json:"slot"` // Rewrites alternate between 0 and 1.
	Length int64  `json:"length"`
	CRC    uint32 `json:"crc"`
	// EstimatedSize sums estimateSize over all lines.
	EstimatedSize int `json:"estimated_size"`
	// PartOffsets holds the offset at which each further part continues the file. An encrypted
	// part cannot be extended after a start or a failed save.
	PartOffsets []int64 `json:"part_offsets,omitempty"`
}

func (f *catalogFile) getNamePrefix() string { return fmt.Sprintf("%s%d.", catalogFilePrefix, f.Slot) }

func (f *catalogFile) getPartName(index int) string {
	if index == 0 {
		return f.getNamePrefix() + "jsonl"
	}
	return fmt.Sprintf("%s%d.jsonl", f.getNamePrefix(), index)
}

// getPartLength returns the length of the committed prefix of a part.
func (f *catalogFile) getPartLength(index int) int64 {
	bounds := slices.Concat([]int64{0}, f.PartOffsets, []int64{f.Length})
	return bounds[index+1] - bounds[index]
}

// Write extends Length and CRC by data.
func (f *catalogFile) Write(data []byte) (int, error) {
	f.Length += int64(len(data))
	f.CRC = crc32.Update(f.CRC, crc32.IEEETable, data)
	return len(data), nil
}

// storedConfiguration is the content of configurationFileName. In format 1, the file is a bare Configuration.
type storedConfiguration struct {
	Configuration *Configuration `json:"configuration"`
	CatalogFile   catalogFile    `json:"catalog_file"`
}

// ConfigurationStore keeps a node's last known Configuration. A save appends the changed
// rows to the catalog file, and commits them by replacing configurationFileName.
type ConfigurationStore struct {
	fileStore
	saved storedConfiguration // Its Configuration is nil while there is no catalog file.
}

// NewConfigurationStore returns the store in directory, which must exist.
func NewConfigurationStore(fileSystem vfs.FS, directory string) *ConfigurationStore {
	return &ConfigurationStore{fileStore: fileStore{fileSystem, directory}}
}

// LoadConfiguration returns nil if none has been saved. With ErrDamagedCatalog, the result has an empty Catalog.
func (s *ConfigurationStore) LoadConfiguration() (*Configuration, error) {
	if found, err := s.load(configurationFileName, &s.saved); !found {
		return nil, err
	}
	configuration := s.saved.Configuration
	if configuration == nil {
		configuration = new(Configuration)
		_, err := s.load(configurationFileName, configuration)
		return configuration, errors.Join(err, configuration.CheckFormat())
	}
	if err := configuration.CheckFormat(); err != nil {
		return nil, err
	}
	catalog, err := s.readCatalog()
	if err != nil {
		s.saved.Configuration = nil
		return configuration.WithCatalog(NewCatalog()), fmt.Errorf("%w: %s: %w", ErrDamagedCatalog, s.getPath(s.saved.CatalogFile.getPartName(0)), err)
	}
	configuration.Catalog, catalog.historyStart = catalog, configuration.CatalogRevision
	return configuration, nil
}

func (s *ConfigurationStore) readCatalog() (*Catalog, error) {
	expected, loader := s.saved.CatalogFile, newCatalogLoader()
	parts := make([]io.Reader, len(expected.PartOffsets)+1)
	for index := range parts {
		file, err := s.fileSystem.Open(s.getPath(expected.getPartName(index)))
		if err != nil {
			return nil, err
		}
		defer file.Close()
		parts[index] = io.LimitReader(file, expected.getPartLength(index))
	}
	var actual catalogFile
	lines := bufio.NewScanner(io.TeeReader(io.MultiReader(parts...), &actual))
	lines.Buffer(make([]byte, CatalogPageSize), int(expected.Length)+1)
	for lines.Scan() {
		loader.addRow(bytes.Clone(lines.Bytes()))
	}
	catalog, err := loader.buildCatalog()
	if err := errors.Join(lines.Err(), err); err != nil {
		return nil, err
	}
	if actual.Length != expected.Length || actual.CRC != expected.CRC {
		return nil, fmt.Errorf("read %d bytes with CRC %08x, expected %d bytes with CRC %08x", actual.Length, actual.CRC, expected.Length, expected.CRC)
	}
	return catalog, nil
}

// SaveConfiguration is atomic and durable.
func (s *ConfigurationStore) SaveConfiguration(next *Configuration) (err error) {
	previous, stored := s.saved, storedConfiguration{next, s.saved.CatalogFile}
	isRewrite := s.needsRewrite(next)
	switch {
	case isRewrite:
		stored.CatalogFile = catalogFile{Slot: 1 - previous.CatalogFile.Slot}
		err = s.createPart(&stored.CatalogFile, next.Catalog, 0)
	case next.CatalogRevision != previous.Configuration.CatalogRevision:
		firstRevision := previous.Configuration.CatalogRevision + 1
		if err = s.appendRows(&stored.CatalogFile, next.Catalog, firstRevision); errors.Is(err, encryptedfs.ErrNotAppendable) {
			stored.CatalogFile = previous.CatalogFile
			stored.CatalogFile.PartOffsets = append(slices.Clip(previous.CatalogFile.PartOffsets), previous.CatalogFile.Length)
			err = s.createPart(&stored.CatalogFile, next.Catalog, firstRevision)
		}
	}
	if err == nil {
		err = s.save(configurationFileName, stored)
	}
	if err != nil {
		return err
	}
	if s.saved = stored; isRewrite && previous.Configuration != nil {
		return s.removeParts(&previous.CatalogFile)
	}
	return nil
}

// needsRewrite reports whether the catalog file cannot be extended to next, is mostly
// garbage, has too many parts, or holds secrets in plaintext that next has encrypted.
func (s *ConfigurationStore) needsRewrite(next *Configuration) bool {
	saved := s.saved.Configuration
	return saved == nil || saved.getLineage() != next.getLineage() || next.HasDivergedFrom(saved) || saved.CatalogRevision < next.historyStart ||
		s.saved.CatalogFile.EstimatedSize > 2*next.totals.size+catalogFileSlack || len(s.saved.CatalogFile.PartOffsets) >= maxCatalogPartCount ||
		(saved.HasPlaintextSecrets() && !next.HasPlaintextSecrets())
}

// removeParts includes those that an interrupted save has left.
func (s *ConfigurationStore) removeParts(description *catalogFile) error {
	names, err := s.fileSystem.List(s.directory)
	for _, name := range names {
		if strings.HasPrefix(name, description.getNamePrefix()) {
			err = errors.Join(err, s.remove(name))
		}
	}
	return err
}

// createPart is appendRows for a last part that has no committed row.
func (s *ConfigurationStore) createPart(description *catalogFile, catalog *Catalog, firstRevision uint64) error {
	if err := s.remove(description.getPartName(len(description.PartOffsets))); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	if err := s.appendRows(description, catalog, firstRevision); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(s.fileSystem, s.directory)
}

// appendRows durably writes the rows of firstRevision and later after the committed prefix, and extends description.
func (s *ConfigurationStore) appendRows(description *catalogFile, catalog *Catalog, firstRevision uint64) error {
	lastPart := len(description.PartOffsets)
	file, err := s.fileSystem.OpenReadWrite(s.getPath(description.getPartName(lastPart)), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	output := bufio.NewWriter(io.MultiWriter(description, io.NewOffsetWriter(file, description.getPartLength(lastPart))))
	encoder := json.NewEncoder(output)
	for row := range catalog.iterateChanges(rowPosition{Revision: firstRevision}) {
		if firstRevision == 0 && row.isTombstone() {
			continue
		}
		if err := encoder.Encode(row); err != nil {
			return errors.Join(err, file.Close())
		}
		description.EstimatedSize += row.estimateSize()
	}
	return errors.Join(output.Flush(), file.Sync(), file.Close())
}

// ProbeSpace writes and removes about as many bytes as the adoption of a new control group that is forked
// from known, which rewrites the catalog. It does not sync, and may run concurrently with a save.
func (s *ConfigurationStore) ProbeSpace(known *Configuration) error {
	encoded, err := json.Marshal(known)
	if err != nil {
		return err
	}
	remaining := 2 * len(encoded)              // For successorFileName and configurationFileName.
	remaining += 2 * encryptedfs.ContentOffset // Their encryption headers.
	if known.Catalog != nil {
		remaining += known.totals.size
	}
	file, err := s.fileSystem.Create(s.getPath(probeFileName), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	for block := make([]byte, CatalogPageSize); remaining > 0 && err == nil; remaining -= len(block) {
		_, err = file.Write(block[:min(remaining, len(block))])
	}
	return errors.Join(err, file.Close(), s.remove(probeFileName))
}

// SaveSuccessor durably stores successor without its Catalog, until RemoveSuccessor.
func (s *ConfigurationStore) SaveSuccessor(successor *Configuration) error {
	return s.save(successorFileName, successor)
}

// LoadSuccessor returns what SaveSuccessor has stored, or nil.
func (s *ConfigurationStore) LoadSuccessor() (successor *Configuration, err error) {
	_, err = s.load(successorFileName, &successor)
	return successor, err
}

// RemoveSuccessor removes what SaveSuccessor has stored.
func (s *ConfigurationStore) RemoveSuccessor() error { return s.remove(successorFileName) }

// LoadRecovery returns the command that an earlier release has stored, if any.
func (s *ConfigurationStore) LoadRecovery() (command RecoverBuckets, found bool, err error) {
	found, err = s.load(recoveryFileName, &command)
	return command, found, err
}

// RemoveRecovery removes the stored command, which must be committed.
func (s *ConfigurationStore) RemoveRecovery() error { return s.remove(recoveryFileName) }
