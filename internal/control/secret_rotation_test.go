package control

import (
	"errors"
	"slices"
	"testing"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// rotationState is a testState with a ring of two keys, of which the first is current.
type rotationState struct {
	*testState
	secretsKey *pki.SecretsKey
	directory  string
	nextID     pki.KeyID
}

func newRotationState(t *testing.T) rotationState {
	s := rotationState{testState: newAuditedState(t), directory: t.TempDir()}
	require.NoError(t, pki.CreateSecretsKey(s.directory))
	s.secretsKey = require.Value(pki.LoadSecretsKey(s.directory))
	require.NoError(t, s.secretsKey.AppendKey())
	s.nextID = require.Value(s.secretsKey.Reload())[1]
	s.applyCommands(EncryptSecrets{SecretsKeyID: s.secretsKey.GetID()})
	return s
}

// planUser returns a command that creates a user whose secret is its name.
func (s rotationState) planUser(name string) Command {
	key := AccessKey{ID: name, Secret: Secret(name)}
	return CreateUser{Name: name, Key: key.EncryptSecret(require.Value(s.SelectEncryptionKey(s.secretsKey))), SecretsKeyID: s.SecretsKeyID}
}

func (s rotationState) planTarget(token string) Command {
	target := &NotificationTarget{WebhookURL: "http://localhost/events"}
	target.SetToken("hook", token, require.Value(s.SelectEncryptionKey(s.secretsKey)))
	return SetNotificationTarget{Name: "hook", Target: target, SecretsKeyID: s.SecretsKeyID}
}

func (s rotationState) planReencryption() Command {
	return ReencryptSecrets{EncryptionKeyID: s.EncryptionKeyID, Replacements: require.Value(s.PlanReencryption(s.secretsKey))}
}

func (s rotationState) expectRequiredKeys(expected ...pki.KeyID) {
	s.t.Helper()
	if actual := s.ListRequiredKeys(); !slices.Equal(actual, expected) {
		s.t.Errorf("the required keys are %q, expected %q", actual, expected)
	}
}

// expectSecretsAfterRetirement decrypts with a ring that has only the next key.
func (s rotationState) expectSecretsAfterRetirement(expectedToken string, userNames ...string) {
	s.t.Helper()
	require.NoError(s.t, s.secretsKey.RetireKeysBefore(s.nextID))
	retired := require.Value(pki.LoadSecretsKey(s.directory))
	if _, err := retired.SelectKey(""); !errors.Is(err, pki.ErrKeyRetired) || retired.GetID() != s.SecretsKeyID {
		s.t.Errorf("ring %s returned %v for its first key, expected ring %s and %v", retired.GetID(), err, s.SecretsKeyID, pki.ErrKeyRetired)
	}
	for _, name := range userNames {
		key := s.GetAccessKey(name)
		if secret, err := retired.Decrypt(key.EncryptionKeyID, key.ID, key.Ciphertext); secret != name {
			s.t.Errorf("the secret of %s is %q: %v", name, secret, err)
		}
	}
	if token, err := s.NotificationTargets["hook"].DecryptToken("hook", retired); token != expectedToken {
		s.t.Errorf("the token is %q, expected %q: %v", token, expectedToken, err)
	}
}

func TestDelayedCommandsAddNoCiphertextOfAnOlderKey(t *testing.T) {
	s := newRotationState(t)
	s.applyCommands(s.planUser("ann"), s.planUser("bob"), s.planTarget("first"))
	delayed := []Command{s.planUser("cat"), s.planTarget("delayed"), s.planReencryption(), ActivateSecretsKey{Next: "other"}}
	s.applyCommands(ActivateSecretsKey{Next: s.nextID}, ActivateSecretsKey{Next: s.nextID})
	for _, command := range delayed {
		s.expectResult(command, ErrConflict)
	}
	s.expectRequiredKeys(s.nextID, "")
	reencryption := s.planReencryption()
	s.applyCommands(RevokeAccessKey{ID: "bob"}, s.planTarget("second"), reencryption)
	if s.GetAccessKey("bob") != nil {
		t.Error("ReencryptSecrets has restored a revoked access key")
	}
	s.expectRequiredKeys(s.nextID)
	s.expectSecretsAfterRetirement("second", "ann")
}

func TestMergeKeepsEveryKeyThatASecretNeeds(t *testing.T) {
	for _, isRotationLost := range []bool{true, false} {
		replaced := newRotationState(t)
		replaced.applyCommands(replaced.planUser("ann"), replaced.planUser("revoked"), replaced.planTarget("shared"))
		s := replaced
		s.testState = replaced.forkGroup(b)
		rotated, other := s, replaced
		if isRotationLost {
			rotated, other = replaced, s
		}
		rotated.applyCommands(ActivateSecretsKey{Next: s.nextID})
		rotated.applyCommands(rotated.planReencryption(), rotated.planUser("bob"))
		other.applyCommands(other.planUser("cat"), other.planTarget("changed"), RevokeAccessKey{ID: "revoked"})

		s.recoverChanges(replaced.Configuration)
		if s.GetAccessKey("revoked") != nil {
			t.Errorf("isRotationLost=%t: the merge took a re-encrypted access key for a new one", isRotationLost)
		}
		s.expectRequiredKeys(s.nextID, "")
		s.applyCommands(s.planReencryption())
		s.expectRequiredKeys(s.nextID)
		s.expectSecretsAfterRetirement("changed", "ann", "bob", "cat")
	}
}
