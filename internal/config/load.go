package config

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"

	"github.com/pelletier/go-toml/v2"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// newDefaultFile returns the values of the settings that a file may omit.
func newDefaultFile() *File {
	return &File{
		DataDirectory:        "/var/lib/epochstore",
		CertificateDirectory: "certificates",
		AutomaticFailover:    true,
		S3:                   S3{Region: "us-east-1"},
	}
}

// Load reads and validates the file at path.
func Load(path string) (*File, error) {
	text, err := readText(path)
	if err != nil {
		return nil, fmt.Errorf("read the configuration: %w", err)
	}
	file := newDefaultFile()
	if file.Path, err = filepath.Abs(path); err != nil {
		return nil, err
	}
	if err := toml.NewDecoder(bytes.NewReader(text)).DisallowUnknownFields().Decode(file); err != nil {
		return nil, fmt.Errorf("%s: %w", path, describeDecodeError(err))
	}
	file.CreatedAt = file.CreatedAt.UTC()
	if err := file.Validate(); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	return file, nil
}

// readText returns the content of path as UTF-8 without a byte order mark.
func readText(path string) ([]byte, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	text, _, err := transform.Bytes(unicode.BOMOverride(transform.Nop), content)
	return text, err
}

// describeDecodeError adds the line and the setting to err. It does not quote the file, which holds secrets.
func describeDecodeError(err error) error {
	if unknown, ok := errors.AsType[*toml.StrictMissingError](err); ok {
		line, _ := unknown.Errors[0].Position()
		return fmt.Errorf("line %d: unknown setting %s", line, strings.Join(unknown.Errors[0].Key(), "."))
	}
	if invalid, ok := errors.AsType[*toml.DecodeError](err); ok {
		line, _ := invalid.Position()
		if key := invalid.Key(); len(key) > 0 {
			return fmt.Errorf("line %d: %s: %w", line, strings.Join(key, "."), err)
		}
		return fmt.Errorf("line %d: %w", line, err)
	}
	return err
}

// Save validates f, and writes it to f.Path and its copy for the witness to WitnessFileName.
func (f *File) Save() error {
	if err := f.Validate(); err != nil {
		return err
	}
	// In this order, f wins if its own name is WitnessFileName.
	return errors.Join(f.getWitnessFile().write(), f.write())
}

// write atomically replaces f.Path by a file that only its owner can read.
func (f *File) write() error {
	text, err := toml.Marshal(f)
	if err != nil {
		return err
	}
	temporaryPath := f.Path + ".tmp"
	file, err := os.OpenFile(temporaryPath, os.O_WRONLY|os.O_CREATE|os.O_TRUNC, 0o600)
	if err != nil {
		return err
	}
	_, err = file.Write(text)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	return os.Rename(temporaryPath, f.Path)
}
