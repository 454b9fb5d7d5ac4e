package operator

import (
	"context"
	"errors"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/topology"
)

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
