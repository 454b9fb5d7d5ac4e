package admin

import (
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/topology"
)

// forcedConflictReportPeriod is how long after the merge a control.ForcedConflict is a problem, if it has drained by then.
const forcedConflictReportPeriod = 24 * time.Hour

func (d *diagnoser) checkForcedConflicts() {
	for _, conflict := range d.status.ForcedConflicts {
		record, _ := (&deployment{Epoch: d.status.Epoch, Epochs: d.status.Epochs}).findEpochRecord(conflict.LosingEpoch)
		if record.State != control.EpochUndrained && d.status.TakenAt.Sub(conflict.MergedAt) > forcedConflictReportPeriod {
			continue
		}
		loser := topology.GetOwner(conflict.LosingEpoch)
		d.addProblem(problem.BothClustersForced, loser, "The writes of cluster %s from epoch %d drain beneath those of epoch %d, whichever were made first. The report is: epochstore drain-report %[2]d --list",
			loser, conflict.LosingEpoch, conflict.WinningEpoch)
	}
}
