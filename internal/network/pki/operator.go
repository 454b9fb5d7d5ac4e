package pki

import (
	"crypto/x509"
	"crypto/x509/pkix"
	"encoding/pem"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"time"
)

const (
	// operatorPrefix starts the common name of a named operator. A release without roles refuses such a certificate.
	operatorPrefix = Operator + "/"
	// issuedDirectory is the subdirectory of the authority's directory that has a copy of each named certificate.
	issuedDirectory = "operators"
)

var (
	operatorNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,54}$`)
	serialPattern       = regexp.MustCompile(`^[0-9a-f]{40}$`)
)

// Role is the set of commands that an operator may run.
type Role string

// The roles. Each includes the earlier ones.
const (
	RoleObserve  Role = "observe"
	RoleFailover Role = "failover"
	RoleManage   Role = "manage"
	RoleDestroy  Role = "destroy"
)

var roles = []Role{RoleObserve, RoleFailover, RoleManage, RoleDestroy}

// Includes reports whether r permits everything that required does. An unknown role permits nothing.
func (r Role) Includes(required Role) bool {
	index := slices.Index(roles, required)
	return index >= 0 && slices.Index(roles, r) >= index
}

// OperatorIdentity is what the certificate of an operator states.
type OperatorIdentity struct {
	// Name is Operator for the certificates of "init" and "certificates renew", which have RoleDestroy.
	Name      string    `json:"name"`
	Role      Role      `json:"role"`
	Serial    string    `json:"serial"`
	IssuedAt  time.Time `json:"issued_at"`
	ExpiresAt time.Time `json:"expires_at"`
}

// HasSameSerial reports whether o and other describe one certificate.
func (o OperatorIdentity) HasSameSerial(other OperatorIdentity) bool { return o.Serial == other.Serial }

// ParseOperator returns the identity in certificate, or nil if that is not an operator's.
func ParseOperator(certificate *x509.Certificate) *OperatorIdentity {
	name, isNamed := strings.CutPrefix(certificate.Subject.CommonName, operatorPrefix)
	role := RoleDestroy
	if isNamed {
		role = Role(strings.Join(certificate.Subject.OrganizationalUnit, ","))
	} else if name != Operator {
		return nil
	}
	return &OperatorIdentity{
		Name: name, Role: role, Serial: fmt.Sprintf("%040x", certificate.SerialNumber),
		IssuedAt: certificate.NotBefore.Add(backdating), ExpiresAt: certificate.NotAfter,
	}
}

// Revocation covers either every past and future certificate of one name, or the certificate with one serial number. Neither depends on a clock.
type Revocation struct {
	Name   string `json:"name,omitempty"`
	Serial string `json:"serial,omitempty"`
}

// Validate returns an error unless exactly one field is set, and is well-formed.
func (r Revocation) Validate() error {
	switch {
	case (r.Name == "") == (r.Serial == ""):
		return errors.New("a revocation needs either an operator's name or a serial number")
	case r.Serial != "" && !serialPattern.MatchString(r.Serial):
		return fmt.Errorf("serial number %q does not have 40 lower-case hexadecimal digits", r.Serial)
	case r.Name != "" && !operatorNamePattern.MatchString(r.Name):
		return fmt.Errorf("operator name %q does not match %s", r.Name, operatorNamePattern)
	}
	return nil
}

// IsRevokedBy reports whether any of revocations covers the certificate.
func (o OperatorIdentity) IsRevokedBy(revocations ...Revocation) bool {
	return slices.Contains(revocations, Revocation{Name: o.Name}) || slices.Contains(revocations, Revocation{Serial: o.Serial})
}

// SaveOperator issues the certificate of a named operator, and writes it with its key to outputDirectory,
// which must not have one yet. It keeps a copy of the certificate under authorityDirectory for ListOperators.
func (a *Authority) SaveOperator(authorityDirectory, outputDirectory, name string, role Role, lifetime time.Duration) (*OperatorIdentity, error) {
	certificatePath, _ := GetPaths(outputDirectory, Operator)
	switch _, err := os.Stat(certificatePath); {
	case name == Operator || !operatorNamePattern.MatchString(name):
		return nil, fmt.Errorf("operator name %q must match %s and differ from %q", name, operatorNamePattern, Operator)
	case !slices.Contains(roles, role):
		return nil, fmt.Errorf("role %q is not one of %v", role, roles)
	case lifetime <= 0 || lifetime > validity:
		return nil, fmt.Errorf("lifetime %v must be positive and at most %v", lifetime, validity)
	case err == nil:
		return nil, fmt.Errorf("%s: %w", certificatePath, fs.ErrExist)
	}
	template := newIdentityTemplate(Operator)
	template.Subject = pkix.Name{CommonName: operatorPrefix + name, OrganizationalUnit: []string{string(role)}}
	template.NotAfter = time.Now().Add(lifetime)
	certificate, err := createCertificate(template, &a.certificate)
	if err != nil {
		return nil, err
	}
	identity, copies := ParseOperator(certificate.Leaf), filepath.Join(authorityDirectory, issuedDirectory)
	if err := errors.Join(os.MkdirAll(copies, 0o700), os.MkdirAll(outputDirectory, 0o700)); err != nil {
		return nil, err
	}
	copyPath, _ := GetPaths(copies, name+"-"+identity.Serial)
	if err := writePEM(copyPath, "CERTIFICATE", certificate.Leaf.Raw); err != nil {
		return nil, err
	}
	return identity, savePair(outputDirectory, Operator, certificate)
}

// ListOperators returns, in order of name, the certificates that SaveOperator has issued from authorityDirectory.
func ListOperators(authorityDirectory string) (identities []OperatorIdentity, err error) {
	copies := filepath.Join(authorityDirectory, issuedDirectory)
	entries, err := os.ReadDir(copies)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	for _, entry := range entries {
		identity, err := LoadOperator(filepath.Join(copies, entry.Name()))
		if err != nil {
			return nil, err
		}
		identities = append(identities, *identity)
	}
	return identities, nil
}

// LoadOperator returns the identity in the certificate file at path. It does not verify the certificate.
func LoadOperator(path string) (*OperatorIdentity, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	if block, _ := pem.Decode(encoded); block != nil {
		if certificate, err := x509.ParseCertificate(block.Bytes); err == nil && ParseOperator(certificate) != nil {
			return ParseOperator(certificate), nil
		}
	}
	return nil, fmt.Errorf("%s holds no PEM certificate of an operator", path)
}
