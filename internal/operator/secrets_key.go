package operator

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// Each step of a rotation of the secrets key can be repeated.

// readRotationState returns the current Configuration, and the newest key in the file of secretsKey, which must have the current key.
func (o *Operator) readRotationState(ctx context.Context, secretsKey *pki.SecretsKey) (configuration *control.Configuration, newest pki.KeyID, err error) {
	if configuration, err = o.Refresh(ctx); err != nil {
		return nil, "", err
	}
	if configuration.SecretsKeyID == "" || configuration.SecretsKeyID != secretsKey.GetID() {
		return nil, "", fmt.Errorf(`secrets_key_id is %q, and the deployment uses %q; a deployment without one needs "epochstore encrypt-secrets"`, secretsKey.GetID(), configuration.SecretsKeyID)
	}
	stored, err := secretsKey.Reload()
	if err != nil {
		return nil, "", err
	}
	_, err = secretsKey.SelectKey(configuration.EncryptionKeyID)
	return configuration, stored[len(stored)-1], err
}

// AddSecretsKey appends the next key to the file of secretsKey, unless that already has a newer key than the current one.
func (o *Operator) AddSecretsKey(ctx context.Context, secretsKey *pki.SecretsKey) error {
	configuration, newest, err := o.readRotationState(ctx, secretsKey)
	if err != nil || newest != configuration.EncryptionKeyID {
		return err
	}
	return secretsKey.AppendKey()
}

// ReencryptSecrets makes the newest key of secretsKey the current one once every node of the clusters has it, and encrypts every stored secret with it.
func (o *Operator) ReencryptSecrets(ctx context.Context, secretsKey *pki.SecretsKey) error {
	configuration, newest, err := o.readRotationState(ctx, secretsKey)
	if err != nil {
		return err
	}
	if newest == "" {
		return fmt.Errorf(`%s has no next key; run "epochstore secrets-key rotate add" first`, pki.SecretsKeyFile)
	}
	if newest != configuration.EncryptionKeyID {
		hasNewest := func(use controlrpc.SecretsKeyUse) bool { return slices.Contains(use.Stored, newest) }
		if missing := listUnconfirmedNodes(ctx, configuration.ListNodeIDs(topology.Clusters[:]...), o.GetSecretsKeyUse, hasNewest); len(missing) > 0 {
			return fmt.Errorf("nodes %v are unreachable or lack key %s; copy %s to them, or remove those that are lost; nothing was changed", missing, newest, pki.SecretsKeyFile)
		}
		if _, err := o.submitIdempotent(ctx, control.ActivateSecretsKey{Previous: configuration.EncryptionKeyID, Next: newest}); err != nil {
			return err
		}
	}
	if configuration, err = o.DownloadCatalog(ctx); err != nil {
		return err
	}
	replacements, err := configuration.PlanReencryption(secretsKey)
	if err != nil {
		return err
	}
	for batch := range slices.Chunk(replacements, control.EncryptionBatchLength) {
		if _, err := o.submitIdempotent(ctx, control.ReencryptSecrets{EncryptionKeyID: configuration.EncryptionKeyID, Replacements: batch}); err != nil {
			return err
		}
	}
	return nil
}

// RetireSecretsKeys deletes the keys before the current one from the file of secretsKey, once no member has a secret that needs one.
// A member that is down counts as unconfirmed: it may hold secrets that a forced failover has missed, or become the source of one.
func (o *Operator) RetireSecretsKeys(ctx context.Context, secretsKey *pki.SecretsKey) error {
	configuration, newest, err := o.readRotationState(ctx, secretsKey)
	if err != nil {
		return err
	}
	if newest != configuration.EncryptionKeyID || newest == "" {
		return errors.New(`the deployment does not encrypt with the next key yet; run "epochstore secrets-key rotate reencrypt" first`)
	}
	members := configuration.ListMemberIDs()
	o.enforceConfiguration(ctx, configuration, members)
	isConfirmed := func(use controlrpc.SecretsKeyUse) bool {
		return use.Revision >= configuration.Revision && slices.Equal(use.Required, []pki.KeyID{newest})
	}
	// A member of a replaced control group merges its secrets before it adopts this Revision.
	if missing := listUnconfirmedNodes(ctx, members, o.GetSecretsKeyUse, isConfirmed); len(missing) > 0 {
		return fmt.Errorf(`nodes %v are unreachable or have secrets of an older key; start them or remove those that are lost, and repeat "epochstore secrets-key rotate reencrypt"; nothing was changed`, missing)
	}
	// The result of a merge may have committed without having reached the member that submitted it.
	if configuration, err = o.DownloadCatalog(ctx); err != nil {
		return err
	} else if !slices.Equal(configuration.ListRequiredKeys(), []pki.KeyID{newest}) {
		return errors.New(`a merge has added secrets of an older key; repeat "epochstore secrets-key rotate reencrypt"; nothing was changed`)
	}
	return secretsKey.RetireKeysBefore(newest)
}
