package control

import (
	"reflect"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/release"
)

// maxRevocationCount bounds CertificateRevocations, which every message with a Configuration carries. A merge may exceed it.
const maxRevocationCount = 1000

// commandRoles holds the role that an operator needs for each command. Any other command needs pki.RoleDestroy.
var commandRoles = map[reflect.Type]pki.Role{
	reflect.TypeFor[BeginEpoch](): pki.RoleFailover,

	reflect.TypeFor[CreateUser]():             pki.RoleManage,
	reflect.TypeFor[ChangeUser]():             pki.RoleManage,
	reflect.TypeFor[DeleteUser]():             pki.RoleManage,
	reflect.TypeFor[AddAccessKey]():           pki.RoleManage,
	reflect.TypeFor[RevokeAccessKey]():        pki.RoleManage,
	reflect.TypeFor[RegisterCertificates]():   pki.RoleManage,
	reflect.TypeFor[RevokeCertificates]():     pki.RoleManage,
	reflect.TypeFor[ActivateSecretsKey]():     pki.RoleManage,
	reflect.TypeFor[ReencryptSecrets]():       pki.RoleManage,
	reflect.TypeFor[SetBucketConsistency]():   pki.RoleManage,
	reflect.TypeFor[SetBucketDurability]():    pki.RoleManage,
	reflect.TypeFor[SetBucketQuota]():         pki.RoleManage,
	reflect.TypeFor[SetBucketFeed]():          pki.RoleManage,
	reflect.TypeFor[SetNotificationTarget]():  pki.RoleManage,
	reflect.TypeFor[RepeatImportComparison](): pki.RoleManage,
	reflect.TypeFor[CloseImport]():            pki.RoleManage,
	reflect.TypeFor[ChangeSettings]():         pki.RoleManage,
	reflect.TypeFor[ChangeNodes]():            pki.RoleManage,
	reflect.TypeFor[CancelRemovals]():         pki.RoleManage,
	reflect.TypeFor[RegisterDisks]():          pki.RoleManage,
	reflect.TypeFor[RetireDisk]():             pki.RoleManage,
	reflect.TypeFor[FinishDiskEvacuation]():   pki.RoleManage,
}

// GetRequiredRole returns the role that an operator needs to submit s. No role includes the one for RecordAuditEntries.
func (s *Submission) GetRequiredRole() pki.Role {
	commandType := commandTypes[s.Name]
	if role, found := commandRoles[commandType]; found {
		return role
	} else if commandType == reflect.TypeFor[RecordAuditEntries]() {
		return "node"
	}
	return pki.RoleDestroy
}

// RevokeCertificates adds to CertificateRevocations. It cannot be undone.
type RevokeCertificates struct {
	Revocation pki.Revocation
}

// GetClusterVersion implements release.VersionedCommand.
func (RevokeCertificates) GetClusterVersion() release.ClusterVersion {
	return release.VersionSettledKeys
}

func (r RevokeCertificates) apply(c *Configuration, _ time.Time) error {
	if err := r.Revocation.Validate(); err != nil {
		return newInvalidError("%v", err)
	}
	if len(c.CertificateRevocations) >= maxRevocationCount && !slices.Contains(c.CertificateRevocations, r.Revocation) {
		return newInvalidError("the limit of %d certificate revocations is reached", maxRevocationCount)
	}
	c.addRevocations(r.Revocation)
	return nil
}

func (c *Configuration) addRevocations(revocations ...pki.Revocation) {
	for _, revocation := range revocations {
		if !slices.Contains(c.CertificateRevocations, revocation) {
			c.CertificateRevocations = append(c.CertificateRevocations, revocation)
		}
	}
}
