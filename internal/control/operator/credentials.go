package operator

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/epochstore/epochstore/internal/admission/wait"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

// RevokeCertificates revokes every certificate issued so far to the named operator, except
// the one that o presents. It returns the members that have not confirmed the revocation.
func (o *Operator) RevokeCertificates(ctx context.Context, name string) (unreachable []topology.NodeID, err error) {
	own := o.transport.GetCertificate()
	revocation := pki.Revocation{OperatorName: name, IssuedThrough: max(time.Now().Unix(), pki.GetIssueTime(own).Unix()), KeptSerial: pki.FormatSerial(own)}
	configuration, err := o.submitIdempotent(ctx, control.RevokeCertificates{Revocations: []pki.Revocation{revocation}})
	if err != nil {
		return nil, err
	}
	members := listMembers(configuration)
	// A certificate that is issued after the call must not share the second of IssuedThrough.
	return control.SubtractNodes(members, o.Exchange(ctx, members, configuration)), wait.Sleep(ctx, time.Second)
}

// ReencryptSecrets encrypts every secret with secretsKey, which every node of both clusters must already have.
func (o *Operator) ReencryptSecrets(ctx context.Context, secretsKey *pki.SecretsKey) error {
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return err
	}
	if secretsKey.FindKey(configuration.SecretsKeyID) == nil {
		return fmt.Errorf("%s lacks the key %q, which the deployment uses", pki.SecretsKeyFile, configuration.SecretsKeyID)
	}
	if lacking := o.listNodesWithoutKey(ctx, secretsKey.GetID()); len(lacking) > 0 {
		return fmt.Errorf("nodes %v do not answer, or do not run with secrets key %s; copy %s and the configuration file to them, and restart them", lacking, secretsKey.GetID(), pki.SecretsKeyFile)
	}
	// The first command has no keys. It stops further secrets from being added under the previous key.
	command := control.ReencryptSecrets{PreviousKeyID: configuration.SecretsKeyID, SecretsKeyID: secretsKey.GetID()}
	if _, err := o.submitIdempotent(ctx, command); err != nil {
		return err
	}
	keys, err := o.downloadReencryptedKeys(ctx, secretsKey)
	if err != nil {
		return err
	}
	for command.Keys = range slices.Chunk(keys, controlrpc.EncryptionBatchSize) {
		if _, err := o.submitIdempotent(ctx, command); err != nil {
			return err
		}
	}
	command.Keys, command.IsLast = nil, true
	_, err = o.submitIdempotent(ctx, command)
	return err
}

func (o *Operator) listNodesWithoutKey(ctx context.Context, secretsKeyID string) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	nodes := o.GetConfiguration().ListNodeIDs(topology.Clusters[:]...)
	return control.SubtractNodes(nodes, controlrpc.CallNodes(nodes, func(node topology.NodeID) error {
		report, err := o.GetReport(ctx, node, 0)
		if err == nil && report.SecretsKeyID != secretsKeyID {
			return control.ErrConflict
		}
		return err
	}))
}

func (o *Operator) downloadReencryptedKeys(ctx context.Context, secretsKey *pki.SecretsKey) (keys []control.AccessKey, err error) {
	configuration, err := o.DownloadCatalog(ctx)
	if err != nil {
		return nil, err
	}
	for user := range configuration.IterateUsers() {
		for _, key := range configuration.ListAccessKeys(user.ID) {
			secret, err := secretsKey.Decrypt(key.ID, key.Ciphertext)
			if err != nil {
				return nil, err
			}
			keys = append(keys, control.AccessKey{ID: key.ID, Ciphertext: secretsKey.Encrypt(key.ID, secret)})
		}
	}
	return keys, nil
}
