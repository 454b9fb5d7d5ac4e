package simulation

import (
	"context"
	"fmt"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

// waitUntilWitnessIsWeighted returns when the witness has applied the change that gives each site three votes.
func (d *deployment) waitUntilWitnessIsWeighted() error {
	return d.waitForStatus(func(*admin.Status) error {
		configuration, err := d.operator.Refresh(context.Background())
		if err != nil {
			return err
		}
		inventory, err := d.operator.GetInventory(context.Background(), configuration.ListNodeIDs(topology.Witness)[0])
		if status := inventory.Statuses[configuration.GetControlGroup()]; err == nil && !status.IsWitnessWeighted {
			return fmt.Errorf("the witness has one vote among the voters %v", status.Voters)
		}
		return err
	})
}
