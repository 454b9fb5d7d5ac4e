package simulation

import (
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// wipeMachines stops machines and gives them empty disks.
func wipeMachines(machines []*machine) {
	for _, m := range machines {
		m.stop(0)
		m.disk = vfs.NewCrashableMem()
	}
}

func (d *deployment) startStoppedMachines() {
	for _, m := range d.machines {
		if m.process == nil {
			m.start()
		}
	}
}

func (d *deployment) waitForProblem(kind problem.Kind, isExpected bool) {
	d.t.Helper()
	require.NoError(d.t, d.waitForStatus(func(status *admin.Status) error {
		if slices.ContainsFunc(status.Problems, func(found problem.Problem) bool { return found.Kind == kind }) != isExpected {
			return fmt.Errorf("the problems are %+v; expected %s: %t", status.Problems, kind, isExpected)
		}
		return nil
	}))
}
