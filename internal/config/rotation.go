package config

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"

	"github.com/epochstore/epochstore/internal/network/pki"
)

// IssueOperatorCertificate writes a certificate of the named operator to outputDirectory, which must not exist.
func (f *File) IssueOperatorCertificate(name, outputDirectory string) error {
	authority, err := f.loadAuthority()
	if err := errors.Join(err, pki.CheckOperatorName(name)); err != nil {
		return err
	}
	if err := os.Mkdir(outputDirectory, 0o700); err != nil {
		return err
	}
	return errors.Join(authority.SaveOperator(outputDirectory, name), os.WriteFile(f.getOperatorMarkerPath(name), nil, 0o600))
}

// HasIssuedOperatorCertificate reports whether IssueOperatorCertificate has run for name with this certificate directory.
func (f *File) HasIssuedOperatorCertificate(name string) bool {
	_, err := os.Stat(f.getOperatorMarkerPath(name))
	return err == nil
}

func (f *File) getOperatorMarkerPath(name string) string {
	return filepath.Join(f.GetCertificateDirectory(), "issued-to-"+name)
}

// TrustNextAuthority is the first step of a rotation of the authority.
func (f *File) TrustNextAuthority() error {
	authority, err := f.loadAuthority()
	if err != nil {
		return err
	}
	return authority.TrustSuccessor(f.GetCertificateDirectory(), f.DeploymentID)
}

// ActivateNextAuthority is the second step. It reissues the certificates.
func (f *File) ActivateNextAuthority() error {
	authority, err := f.loadAuthority()
	if err == nil {
		authority, err = authority.ActivateSuccessor(f.GetCertificateDirectory())
	}
	if err != nil {
		return err
	}
	return errors.Join(f.issueIdentities(authority), f.reissueS3Certificate(authority))
}

// RetirePreviousAuthority is the last step.
func (f *File) RetirePreviousAuthority() error {
	authority, err := f.loadAuthority()
	if err != nil {
		return err
	}
	identities := []string{pki.Operator}
	for _, node := range f.Nodes {
		identities = append(identities, node.Name.String())
	}
	return authority.RetirePredecessor(f.GetCertificateDirectory(), identities)
}

// AddSecretsKey adds a key to the key file, makes secrets_key_id name it, and saves the file.
func (f *File) AddSecretsKey() error {
	current, err := f.LoadSecretsKey()
	if err != nil {
		return err
	}
	if current == nil {
		return fmt.Errorf(`%s has no secrets_key_id; run "epochstore encrypt-secrets"`, f.Path)
	}
	if f.SecretsKeyID, err = pki.AddSecretsKey(f.GetCertificateDirectory()); err != nil {
		return err
	}
	return f.Save()
}
