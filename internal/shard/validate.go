package shard

import (
	"fmt"
	"sync"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// validatedCommand is a Command that can decode and still be impossible to apply.
type validatedCommand interface {
	// validate checks the fields, given the number of body bytes that follow them.
	validate(bodySize int64) error
}

var validationDecoders = sync.Pool{New: func() any { return new(commandDecoder) }}

// ValidateCommand returns an error unless every replica can apply data under the given cluster
// version. It must precede each proposal, because a replica cannot skip a committed command.
func ValidateCommand(data []byte, version release.ClusterVersion) error {
	return validateCommand(data, version, func(*Write) {})
}

// PrepareCommand is ValidateCommand that also starts to read the record of a Write. That read then overlaps
// the command's replication, and the apply loop, in which all writes of the shard wait, finds it in the page cache.
func (s *Shard) PrepareCommand(data []byte, version release.ClusterVersion) error {
	return validateCommand(data, version, func(write *Write) {
		for _, rowKey := range write.appendRowKeys(make([][]byte, 0, 2)) {
			s.table.Load().StartRead(rowKey)
		}
	})
}

func validateCommand(data []byte, version release.ClusterVersion, observeWrite func(*Write)) error {
	decoder := validationDecoders.Get().(*commandDecoder)
	defer validationDecoders.Put(decoder)
	command, bodies, err := decoder.decode(data)
	if err != nil {
		return err
	}
	if write, isWrite := command.(*Write); isWrite {
		observeWrite(write)
	}
	if validated, ok := command.(validatedCommand); ok {
		if err := validated.validate(int64(len(bodies))); err != nil {
			return fmt.Errorf("invalid %T: %w", command, err)
		}
	}
	return version.CheckCommand(command)
}

func (w *Write) validate(bodySize int64) error {
	var isComplete bool
	switch w.Operation {
	case OperationDelete, OperationDeletePrefix, OperationImport:
		isComplete = true
	case OperationPut, OperationEdit:
		isComplete = w.Record != nil
	case OperationCreateUpload:
		isComplete = w.Record != nil && w.UploadID != nil
	case OperationPutPart:
		isComplete = w.Part != nil && w.UploadID != nil
	case OperationAbortUpload:
		isComplete = w.UploadID != nil
	case OperationEditLock:
		isComplete = w.Lock != nil && w.Versioning != VersioningOff
	default:
		return fmt.Errorf("operation %d is unknown", w.Operation)
	}
	switch {
	case w.Versioning > VersioningExact, w.Versioning == VersioningExact && w.Operation != OperationDelete && w.Operation != OperationEdit && w.Operation != OperationEditLock:
		return fmt.Errorf("operation %d cannot have versioning %d", w.Operation, w.Versioning)
	case !w.Key.IsObject() && (w.Versioning != VersioningExact || !w.Key.IsVersion() || w.Key.IsCurrentVersion()):
		return fmt.Errorf("key %q is in namespace %d, expected an object", w.Key.Name, w.Key.GetNamespace())
	case w.Restated != nil && w.Operation != OperationPut && w.Operation != OperationEdit && w.Operation != OperationPutPart:
		return fmt.Errorf("operation %d cannot have a RestatedState", w.Operation)
	case !isComplete:
		return fmt.Errorf("operation %d lacks its Record, UploadID, Part or Lock", w.Operation)
	case w.Operation == OperationImport:
		return w.validateImport(bodySize)
	case len(w.Imported) > 0:
		return fmt.Errorf("operation %d cannot have Imported", w.Operation)
	case w.isSelfCopy() && w.Versioning == VersioningOff:
		return fmt.Errorf("a self-copy cannot have versioning %d", w.Versioning)
	case w.Operation == OperationPut && w.Packed == nil && w.Record.Content.IsInline():
		return checkBodySize(&w.Record.Content, bodySize)
	}
	return nil
}

// ValidateUnits returns an error unless Units are disjoint ranges of Offers in ascending order.
func (m *Merge) ValidateUnits() error {
	previousEnd := 0
	for _, unit := range m.Units {
		if unit.Start < previousEnd || unit.End < unit.Start || unit.End > len(m.Offers) {
			return fmt.Errorf("a unit has the offers from %d to %d, expected a range within %d to %d", unit.Start, unit.End, previousEnd, len(m.Offers))
		}
		previousEnd = unit.End
	}
	return nil
}

func (m *Merge) validate(bodySize int64) error {
	for index := range m.Offers {
		if offer := &m.Offers[index]; offer.HasBody {
			if err := checkBodySize(&offer.Record.Content, bodySize); err != nil {
				return fmt.Errorf("offer %d: %w", index, err)
			}
			bodySize -= offer.Record.Content.Size
		}
	}
	if len(m.Hints) > 0 {
		if err := rowstore.Hints(m.Hints).Validate(len(m.makeRowKeys())); err != nil {
			return err
		}
	}
	return m.ValidateUnits()
}

func checkBodySize(content *object.Content, remainingSize int64) error {
	if content.Size < 0 || content.Size > remainingSize {
		return fmt.Errorf("the inline body has size %d, expected 0 to the %d bytes left in the command", content.Size, remainingSize)
	}
	return nil
}

func (s *SweepPrefixes) validate(int64) error {
	for _, step := range s.Steps {
		for _, rowKey := range step.RowKeys {
			isRecord := len(rowKey) >= objectKeyHeaderSize && (rowKey[0] == prefixRecord || rowKey[0] == prefixLocalUpload)
			if !isRecord && !isRetainedKey(rowKey) {
				return fmt.Errorf("row key %q names no record", rowKey)
			}
		}
	}
	return nil
}

func (c *DeleteRetained) validate(int64) error { return validateRetainedKeys(c.RowKeys) }

func validateRetainedKeys(rowKeys [][]byte) error {
	for _, rowKey := range rowKeys {
		if !isRetainedKey(rowKey) {
			return fmt.Errorf("row key %q names no retained copy", rowKey)
		}
	}
	return nil
}

func isRetainedKey(rowKey []byte) bool {
	return len(rowKey) >= objectKeyHeaderSize+retainedKeySuffixSize && rowKey[0] == prefixRetained
}

func (a *Acknowledge) validate(int64) error {
	if a.To >= a.From && uint64(len(a.Results)) > a.To-a.From {
		return fmt.Errorf("it has %d results for the positions from %d to %d", len(a.Results), a.From, a.To)
	}
	return nil
}
