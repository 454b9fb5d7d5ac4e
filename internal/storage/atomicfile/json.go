package atomicfile

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// checksumPrefix starts the last member of a stored JSON object. Its value is the CRC-32C of all preceding bytes.
const checksumPrefix = `,"crc32c":`

// ErrCorrupt means that a file is not valid JSON, or does not match its checksum.
var ErrCorrupt = errors.New("corrupt")

// WriteJSON is Write for the result of EncodeJSON.
func WriteJSON(fileSystem vfs.FS, path string, value any) error {
	encoded, err := EncodeJSON(value)
	if err != nil {
		return fmt.Errorf("write %s: %w", path, err)
	}
	return Write(fileSystem, path, encoded)
}

// EncodeJSON encodes value, which must be a non-empty JSON object. It adds a checksum, which releases up to 1.1.0 ignore.
func EncodeJSON(value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if err != nil {
		return nil, err
	}
	members, isObject := bytes.CutSuffix(encoded, []byte("}"))
	if !isObject || len(members) == 1 {
		return nil, fmt.Errorf("the value encodes as %.20s, expected a non-empty JSON object", encoded)
	}
	return append(members, formatTrailer(members)...), nil
}

// ReadJSON decodes the file at path into value. It accepts a file without a checksum, as releases up to 1.1.0 write it.
func ReadJSON(fileSystem vfs.FS, path string, value any) error {
	encoded, err := Read(fileSystem, path)
	if err != nil {
		return err
	}
	if err = verifyChecksum(encoded); err == nil {
		err = json.Unmarshal(encoded, value)
	}
	if err != nil {
		return fmt.Errorf("%s is %w (%w)", path, ErrCorrupt, err)
	}
	return nil
}

func verifyChecksum(encoded []byte) error {
	var stored struct {
		Checksum json.RawMessage `json:"crc32c"`
	}
	if err := json.Unmarshal(encoded, &stored); err != nil || stored.Checksum == nil {
		return err
	}
	offset := bytes.LastIndex(encoded, []byte(checksumPrefix))
	if offset < 0 || string(encoded[offset:]) != formatTrailer(encoded[:offset]) {
		return fmt.Errorf("its content does not match crc32c %s", stored.Checksum)
	}
	return nil
}

// formatTrailer returns the checksum member and the closing brace that follow members.
func formatTrailer(members []byte) string {
	return fmt.Sprintf(`%s"%08x"}`, checksumPrefix, crc32.Checksum(members, crc32.MakeTable(crc32.Castagnoli)))
}
