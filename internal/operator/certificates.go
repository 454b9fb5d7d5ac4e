package operator

import (
	"context"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// MethodGetAuthorityUse takes the DER encoding of an authority's certificate, and returns the node's pki.AuthorityUse.
const MethodGetAuthorityUse transport.Method = 586

// ConfirmAuthority returns an error unless every member answers, and its use of authority and the operator's own satisfy condition.
// A member that is down counts as unconfirmed, because the next step of a rotation would lock it out with its backlog.
func (o *Operator) ConfirmAuthority(ctx context.Context, authority *pki.Authority, expectation string, condition func(pki.AuthorityUse) bool) error {
	if !condition(o.transport.GetAuthorityUse(authority.GetCertificate())) {
		return fmt.Errorf("the operator who runs this command does not %s; nothing was changed", expectation)
	}
	configuration, err := o.Refresh(ctx)
	if err != nil {
		return err
	}
	getUse := func(ctx context.Context, node topology.NodeID) (pki.AuthorityUse, error) {
		return transport.CallJSON[pki.AuthorityUse](ctx, o.transport, node, transport.LaneRequest, MethodGetAuthorityUse, authority.GetCertificate().Raw)
	}
	if missing := listUnconfirmedNodes(ctx, configuration.ListMemberIDs(), getUse, condition); len(missing) > 0 {
		return fmt.Errorf("nodes %v are unreachable or do not %s; copy their files, or remove those that are lost; nothing was changed", missing, expectation)
	}
	return nil
}

// listUnconfirmedNodes returns those of nodes for which getUse fails, or returns a value that does not satisfy condition.
func listUnconfirmedNodes[Use any](ctx context.Context, nodes []topology.NodeID, getUse func(context.Context, topology.NodeID) (Use, error), condition func(Use) bool) []topology.NodeID {
	ctx, cancel := context.WithTimeout(ctx, bootTimeout)
	defer cancel()
	return control.SubtractNodes(nodes, controlrpc.CallNodes(nodes, func(node topology.NodeID) error {
		use, err := getUse(ctx, node)
		if err == nil && !condition(use) {
			return control.ErrConflict
		}
		return err
	}))
}

// RegisterCertificates records certificates in the audit log, and has their expiry announced.
func (o *Operator) RegisterCertificates(ctx context.Context, certificates ...pki.OperatorIdentity) error {
	if _, err := o.Refresh(ctx); err != nil {
		return err
	}
	_, err := o.submitIdempotent(ctx, control.RegisterCertificates{Certificates: certificates})
	return err
}

// RevokeCertificates returns once every reachable member refuses the certificates of revocation. Its result lists the other members.
func (o *Operator) RevokeCertificates(ctx context.Context, revocation pki.Revocation) (unreachable []topology.NodeID, err error) {
	if o.transport.GetOperatorIdentity().IsRevokedBy(revocation) {
		return nil, errors.New("the revocation covers the certificate that runs this command; issue another one, and run the command with that")
	}
	configuration, err := o.submitIdempotent(ctx, control.RevokeCertificates{Revocation: revocation})
	if err != nil {
		return nil, err
	}
	return o.enforceConfiguration(ctx, configuration, configuration.ListMemberIDs()), ctx.Err()
}
