package config

import (
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"os"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
)

// S3Identity is the name of the files of the generated HTTPS certificate, and its common name.
const S3Identity = "s3"

func (f *File) createCertificates() error {
	directory := f.GetCertificateDirectory()
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	authority, err := pki.NewAuthority(f.DeploymentID)
	if err != nil {
		return err
	}
	err = errors.Join(authority.Save(directory), f.issueIdentities(authority))
	if f.S3.CertificateFile != "" {
		err = errors.Join(err, authority.SaveServer(directory, S3Identity, f.listS3Hosts()))
	}
	return err
}

// RenewCertificates extends the authority and reissues its certificates with new keys.
// The certificate directory must hold the key of the authority.
func (f *File) RenewCertificates() error {
	authority, err := f.loadAuthority()
	if err != nil {
		return err
	}
	if err := authority.Renew(f.GetCertificateDirectory()); err != nil {
		return err
	}
	return errors.Join(f.issueIdentities(authority), f.reissueS3Certificate(authority, authority))
}

// ReissueWithSuccessor makes the next authority of a rotation the one that signs, and reissues the certificates with new keys.
func (f *File) ReissueWithSuccessor() error {
	previous, err := pki.ActivateSuccessor(f.GetCertificateDirectory())
	if err != nil {
		return err
	}
	successor, err := f.loadAuthority()
	if err != nil {
		return err
	}
	return errors.Join(f.issueIdentities(successor), f.reissueS3Certificate(previous, successor))
}

// IssueOperatorCertificate writes the certificate and the key of a named operator to outputDirectory.
// The certificate directory must hold the key of the authority.
func (f *File) IssueOperatorCertificate(outputDirectory, name string, role pki.Role, lifetime time.Duration) (*pki.OperatorIdentity, error) {
	authority, err := f.loadAuthority()
	if err != nil {
		return nil, err
	}
	return authority.SaveOperator(f.GetCertificateDirectory(), outputDirectory, name, role, lifetime)
}

func (f *File) loadAuthority() (*pki.Authority, error) {
	authority, err := pki.LoadAuthority(f.GetCertificateDirectory())
	if err != nil {
		return nil, fmt.Errorf("certificate_directory: %w", err)
	}
	return authority, nil
}

func (f *File) issueIdentities(authority *pki.Authority) error {
	directory := f.GetCertificateDirectory()
	var err error
	operatorPath, _ := pki.GetPaths(directory, pki.Operator)
	if current, _ := pki.LoadOperator(operatorPath); current == nil || current.Name == pki.Operator { // A named certificate stays.
		err = authority.SaveIdentity(directory, pki.Operator)
	}
	for _, node := range f.Nodes {
		err = errors.Join(err, authority.SaveIdentity(directory, node.Name.String(), node.getAdminHost()))
	}
	return err
}

// reissueS3Certificate replaces the generated HTTPS certificate, if there is one.
// It never replaces one that previous has not issued.
func (f *File) reissueS3Certificate(previous, authority *pki.Authority) error {
	directory := f.GetCertificateDirectory()
	current, err := tls.LoadX509KeyPair(pki.GetPaths(directory, S3Identity))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	if err != nil || !previous.HasIssued(current.Leaf) {
		return err
	}
	return authority.SaveServer(directory, S3Identity, f.listS3Hosts())
}

// listS3Hosts returns the names under which clients may reach an S3 endpoint.
func (f *File) listS3Hosts() []string {
	var hosts []string
	if f.S3.Domain != "" {
		hosts = append(hosts, f.S3.Domain, "*."+f.S3.Domain)
	}
	for _, node := range f.Nodes {
		if host, _, err := net.SplitHostPort(node.S3Address); err == nil && !slices.Contains(hosts, host) {
			hosts = append(hosts, host)
		}
	}
	return hosts
}
