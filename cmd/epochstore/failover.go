package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/base/wait"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

// promotion makes cluster the primary.
type promotion func(ctx context.Context, client *operator.Operator, cluster topology.Site) (*control.Configuration, error)

func newFailoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "failover --to CLUSTER",
		Short: "Make a cluster the primary without waiting for the other one",
		Long: "Make a cluster the primary, and return when it accepts writes. Changes that the old primary\n" +
			"has not shipped drain when it is reachable again. If both clusters are up, use switchover.",
	}
	force := command.Flags().Bool("force", false, "replace the control group if the other cluster and the witness are both lost, or promote a standby that may run on old disks")
	stoppedSites := command.Flags().StringSlice("confirm-stopped", nil, "with --force, state that every node at these `sites` is stopped: the other cluster, and optionally the witness")
	afterGeneration := command.Flags().Uint32("after-generation", 0, "with --force, follow the earlier forced failover of the other cluster that printed this control `generation`")
	parseOptions := addForkFlags(command)
	setPromotionRunner(command, time.Minute, func(ctx context.Context, client *operator.Operator, cluster topology.Site) (*control.Configuration, error) {
		other := cluster.GetPeer()
		if *force {
			options, err := parseOptions()
			if err != nil {
				return nil, err
			}
			if options.Stopped, err = listStoppedWitnesses(*stoppedSites, other, client.GetConfiguration()); err != nil {
				return nil, err
			}
			options.AfterGeneration = *afterGeneration
			configuration, err := client.ForceFailover(ctx, cluster, options)
			if err == nil && configuration.GetGeneration() > 0 {
				fmt.Fprintf(command.OutOrStdout(), "The control generation is %d. If you force cluster %s before it has reached %s, add: --after-generation %[1]d\n", configuration.GetGeneration(), other, cluster)
			}
			return configuration, addAcceptingCommand(command, err)
		}
		configuration, err := client.Failover(ctx, cluster)
		if errors.Is(err, control.ErrUnavailable) {
			err = fmt.Errorf("%w; if cluster %s and the witness are both lost, see --force", err, other)
		}
		return configuration, err
	})
	return command
}

// listStoppedWitnesses checks that sites, the value of --confirm-stopped, has the cluster other, and returns the witnesses of known if it has those too.
func listStoppedWitnesses(sites []string, other topology.Site, known *control.Configuration) (witnesses []topology.NodeID, err error) {
	if !slices.Contains(sites, other.String()) {
		return nil, fmt.Errorf("--force cannot fence cluster %s; stop all of its nodes, then add --confirm-stopped %s", other, other)
	}
	for _, site := range sites {
		if site == topology.Witness.String() {
			witnesses = known.ListNodeIDs(topology.Witness)
		} else if site != other.String() {
			return nil, fmt.Errorf("--confirm-stopped names %q, expected %s or %[2]s,%s", site, other, topology.Witness)
		}
	}
	return witnesses, nil
}

func newSwitchoverCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "switchover --to CLUSTER",
		Short: "Move the primary role between two healthy clusters without failing a request",
		Long: "Wait until the backlog is small, hold new requests, drain the rest, and make a cluster the\n" +
			"primary. The old primary forwards requests for 3 s, and the command returns after that.",
	}
	setPromotionRunner(command, 10*time.Minute, func(ctx context.Context, client *operator.Operator, cluster topology.Site) (*control.Configuration, error) {
		return client.Switchover(ctx, cluster)
	})
	return command
}

func setPromotionRunner(command *cobra.Command, defaultTimeout time.Duration, promote promotion) {
	command.Args = cobra.NoArgs
	target := command.Flags().String("to", "", "the `cluster` to make the primary: a or b")
	timeout := command.Flags().Duration("timeout", defaultTimeout, "how long to wait")
	setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, _ []string) error {
		cluster, err := topology.ParseCluster(*target)
		if err != nil {
			return fmt.Errorf("--to: %w", err)
		}
		ctx, cancel := context.WithTimeoutCause(command.Context(), *timeout, fmt.Errorf("--timeout of %v elapsed", *timeout))
		defer cancel()
		// The query waits for unreachable nodes, so it runs while the leases expire.
		unshipped := make(chan string, 1)
		go func() { unshipped <- describeUnshipped(ctx, file, cluster.GetPeer()) }()
		configuration, err := promote(ctx, client, cluster)
		if err != nil {
			return err
		}
		message := fmt.Sprintf("Cluster %s is the primary in epoch %d.\n", cluster, configuration.Epoch)
		if configuration.HasUndrainedEpoch() {
			message += <-unshipped
			message += fmt.Sprintf("Undrained epochs: %v. Watch them with: epochstore status --watch\n", configuration.ListEpochs(control.EpochUndrained))
		}
		_, err = fmt.Fprint(command.OutOrStdout(), message)
		return err
	})
}

func describeUnshipped(ctx context.Context, file *config.File, cluster topology.Site) string {
	_ = wait.Sleep(ctx, controlrpc.LeaseDuration/2) // The control group commits the cluster's last reports.
	var status *admin.Status
	client, err := admin.Dial(file)
	if err == nil {
		defer client.Close()
		status, err = client.GetStatus(ctx)
	}
	if err != nil {
		return fmt.Sprintf("Unshipped on %s: unknown (%v).\n", cluster, err)
	}
	return status.DescribeUnshipped(cluster) + "\n"
}
