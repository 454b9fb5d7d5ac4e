package config

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"

	"github.com/epochstore/epochstore/internal/network/pki"
)

// WitnessFileName is the name of the witness's copy of the file, which Save writes beside it.
const WitnessFileName = "witness.toml"

// getWitnessFile returns f without the root user's secret key.
func (f *File) getWitnessFile() *File {
	witness := *f
	witness.Path = filepath.Join(filepath.Dir(f.Path), WitnessFileName)
	witness.Root.SecretKey = ""
	return &witness
}

// CreateSecretsKey gives a deployment that has no secrets_key_id a key, and saves the file.
// It keeps a key that an interrupted call has left.
func (f *File) CreateSecretsKey() error {
	if f.SecretsKeyID != "" {
		return fmt.Errorf("%s already has the secrets_key_id %s", f.Path, f.SecretsKeyID)
	}
	if err := pki.CreateSecretsKey(f.GetCertificateDirectory()); err != nil && !errors.Is(err, fs.ErrExist) {
		return fmt.Errorf("certificate_directory: %w", err)
	}
	key, err := pki.LoadSecretsKey(f.GetCertificateDirectory())
	if err != nil {
		return fmt.Errorf("certificate_directory: %w", err)
	}
	f.SecretsKeyID = key.GetID()
	return f.Save()
}

// LoadSecretsKey returns the key that secrets_key_id names, or nil for a file of release 1.0.0, which names none.
func (f *File) LoadSecretsKey() (*pki.SecretsKey, error) {
	if f.SecretsKeyID == "" {
		return nil, nil
	}
	key, err := pki.LoadSecretsKey(f.GetCertificateDirectory())
	if err != nil {
		return nil, fmt.Errorf("certificate_directory: %w", err)
	}
	if key.GetID() != f.SecretsKeyID {
		return nil, fmt.Errorf("%s in %s has the ID %s, but secrets_key_id is %s", pki.SecretsKeyFile, f.GetCertificateDirectory(), key.GetID(), f.SecretsKeyID)
	}
	return key, nil
}
