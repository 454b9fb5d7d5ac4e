package operator

import (
	"context"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/topology"
)

// startControlGroup offers nodes the first Configuration of a new control group, with its entry for the audit log.
func (o *Operator) startControlGroup(ctx context.Context, nodes []topology.NodeID, first *control.Configuration) error {
	first.PendingAuditEntry = first.NewAuditEntry(&transport.Credential{Certificate: o.transport.GetCertificate()}, o.CommandLine, time.Now())
	if err := o.Adopt(first); err != nil {
		return err
	}
	o.Exchange(ctx, nodes, first)
	return nil
}
