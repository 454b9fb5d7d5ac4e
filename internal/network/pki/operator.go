package pki

import (
	"crypto/x509"
	"fmt"
	"regexp"
	"slices"
	"time"
)

var operatorNamePattern = regexp.MustCompile(`^[A-Za-z0-9][A-Za-z0-9_.@-]{0,63}$`)

// CheckOperatorName returns an error unless name can be that of an operator.
func CheckOperatorName(name string) error {
	if !operatorNamePattern.MatchString(name) {
		return fmt.Errorf("operator name %q does not match %s", name, operatorNamePattern)
	}
	return nil
}

// SaveOperator issues an Operator certificate that carries name as its organizational unit, and writes it to directory.
func (a *Authority) SaveOperator(directory, name string) error {
	if err := CheckOperatorName(name); err != nil {
		return err
	}
	template := newIdentityTemplate(Operator)
	template.Subject.OrganizationalUnit = []string{name}
	certificate, err := createCertificate(template, &a.certificate)
	if err != nil {
		return err
	}
	return savePair(directory, Operator, certificate)
}

// GetOperatorName returns the name that SaveOperator gave certificate, or else Operator.
func GetOperatorName(certificate *x509.Certificate) string {
	if units := certificate.Subject.OrganizationalUnit; len(units) > 0 {
		return units[0]
	}
	return Operator
}

// FormatSerial returns the serial number of certificate in hexadecimal.
func FormatSerial(certificate *x509.Certificate) string {
	return fmt.Sprintf("%X", certificate.SerialNumber.Bytes())
}

// Revocation invalidates the certificates of one operator up to a time, so it needs no copy of a replaced certificate.
type Revocation struct {
	OperatorName  string `json:"operator_name"`
	IssuedThrough int64  `json:"issued_through"` // In Unix seconds.
	KeptSerial    string `json:"kept_serial"`    // Of the certificate that made the revocation.
}

// IsRevoked reports whether one of revocations covers the Operator certificate.
func IsRevoked(certificate *x509.Certificate, revocations []Revocation) bool {
	return slices.ContainsFunc(revocations, func(r Revocation) bool {
		return r.OperatorName == GetOperatorName(certificate) && GetIssueTime(certificate).Unix() <= r.IssuedThrough && r.KeptSerial != FormatSerial(certificate)
	})
}

// GetIssueTime returns the second in which an Authority issued certificate.
func GetIssueTime(certificate *x509.Certificate) time.Time {
	return certificate.NotBefore.Add(backdating)
}
