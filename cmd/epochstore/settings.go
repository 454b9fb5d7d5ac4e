package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/operator"
)

func newSettingsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "settings",
		Short:   "Show or change the settings of a running deployment",
		Example: "  epochstore settings --automatic-failover=false --repair-delay 30m",
		Args:    cobra.NoArgs,
	}
	automaticFailover := command.Flags().Bool("automatic-failover", false, "promote a healthy standby when the primary stops serving")
	repairDelay := command.Flags().Duration("repair-delay", 0, "how long a node is unreachable before its replicas are re-created elsewhere")
	minDrainRate := command.Flags().Int("min-drain-rate", 0, "small objects per second and node that a drain may always take, even if users slow down")
	maxFailoverLag := command.Flags().Duration("max-failover-lag", 0, "age of the oldest unshipped change above which only an operator promotes the standby")
	retention := command.Flags().Duration("retention", 0, "how long superseded changes and the list of drained keys are kept")
	erasureDeadline := command.Flags().Duration("erasure-deadline", 0, "time after which no disk holds anything of a deleted or overwritten object")
	defaultConsistency := command.Flags().String("default-consistency", "", "`mode` of the buckets that are created from now on: strict or available")
	staleCacheLifetime := command.Flags().Duration("stale-cache-lifetime", 0, "how long a shared cache may keep an answer that a drain can change")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		var change control.ChangeSettings
		if command.Flags().Changed("automatic-failover") {
			change.AutomaticFailover = automaticFailover
		}
		if command.Flags().Changed("repair-delay") {
			change.RepairDelay = repairDelay
		}
		if command.Flags().Changed("min-drain-rate") {
			change.MinDrainRate = minDrainRate
		}
		if command.Flags().Changed("max-failover-lag") {
			change.MaxFailoverLag = maxFailoverLag
		}
		if command.Flags().Changed("retention") {
			change.Retention = retention
		}
		if command.Flags().Changed("erasure-deadline") {
			change.ErasureDeadline = erasureDeadline
		}
		if command.Flags().Changed("default-consistency") {
			change.DefaultConsistency = new(control.Consistency(*defaultConsistency))
		}
		if command.Flags().Changed("stale-cache-lifetime") {
			change.StaleCacheLifetime = staleCacheLifetime
		}
		if change != (control.ChangeSettings{}) {
			if _, err := client.Submit(command.Context(), change); err != nil {
				return err
			}
		}
		configuration, err := client.Refresh(command.Context())
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), configuration.Settings, false, func(s control.Settings) string {
			return fmt.Sprintf("automatic-failover\t%t\nrepair-delay\t%v\nmin-drain-rate\t%d\nmax-failover-lag\t%v\nretention\t%v\nerasure-deadline\t%v\ndefault-consistency\t%s\nstale-cache-lifetime\t%v\n",
				s.AutomaticFailover, s.RepairDelay, s.MinDrainRate, s.GetMaxFailoverLag(), s.GetRetention(), s.GetErasureDeadline(), s.GetDefaultConsistency(), s.GetStaleCacheLifetime())
		})
	})
}
