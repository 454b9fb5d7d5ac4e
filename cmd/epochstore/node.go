package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/placement"
	"github.com/epochstore/epochstore/internal/operator"
	"github.com/epochstore/epochstore/internal/topology"
)

func newNodeCommand() *cobra.Command {
	command := newGroupCommand("node", "Add, remove and replace nodes and the witness")
	command.AddCommand(
		newNodeListCommand(),
		newNodeCreateCommand(),
		newNodeChangeCommand("add NAME...", "Make running nodes members, and move replicas to them", cobra.MinimumNArgs(1),
			func(names []string) (added, removed []string) { return names, nil }),
		newNodeChangeCommand("remove NAME...", "Move the replicas and votes of nodes elsewhere, and retire them", cobra.MinimumNArgs(1),
			func(names []string) (added, removed []string) { return nil, names }),
		newNodeChangeCommand("replace OLD NEW", "Add one node or witness and remove another, in one step", cobra.ExactArgs(2),
			func(names []string) (added, removed []string) { return names[1:], names[:1] }),
		newNodeCancelRemovalCommand(),
	)
	return command
}

func newNodeCreateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "create (--hosts FILE | --succeed NAME,...)",
		Short: "Write new nodes to the configuration file, issue their certificates and print their names",
		Args:  cobra.NoArgs,
	}
	loadConfig := addConfigFlag(command)
	hostsPath := command.Flags().String("hosts", "", "`file` with one new host per line, as for init")
	predecessors := command.Flags().StringSlice("succeed", nil, "`names` of lost nodes whose hosts and ports the new nodes take over")
	command.MarkFlagsOneRequired("hosts", "succeed")
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		nodes, err := findNodes(file, *predecessors)
		if err != nil {
			return err
		}
		for index := range nodes {
			nodes[index].Predecessor = nodes[index].Name
		}
		if *hostsPath != "" {
			hosts, err := config.LoadHosts(*hostsPath)
			if err != nil {
				return err
			}
			nodes = append(nodes, hosts...)
		}
		for _, node := range nodes {
			node.Name = file.GetUnusedID(node.Name.GetSite())
			if err := file.AddNode(node); err != nil {
				return err
			}
			if _, err := fmt.Fprintf(command.OutOrStdout(), "%s %s\n", node.Name, node.PeerAddress); err != nil {
				return err
			}
		}
		return nil
	}
	return command
}

func newNodeChangeCommand(use, description string, checkArguments cobra.PositionalArgs, split func(names []string) (added, removed []string)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: checkArguments}
	noWait := command.Flags().Bool("no-wait", false, "return without waiting for the replicas to move")
	writeOff := new(bool)
	if command.Name() != "add" {
		writeOff = addEvacuationWriteOffFlag(command)
	}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, names []string) error {
		addedNames, removedNames := split(names)
		added, addedError := findMembers(file, addedNames)
		removed, removedError := parseNodeIDs(removedNames)
		if err := errors.Join(addedError, removedError); err != nil {
			return err
		}
		if err := client.ChangeNodes(command.Context(), added, removed); err != nil {
			return err
		}
		if command.Name() == "add" {
			warnOfShardShortage(command, client)
		}
		if *noWait {
			return nil
		}
		command.PrintErrln("Moving replicas. This continues if the command is interrupted; see: epochstore node list")
		writtenOffCount, err := client.WaitUntilNodesEvacuated(command.Context(), removed, *writeOff)
		if err := reportEvacuation(command, writtenOffCount, err); err != nil {
			return err
		}
		configuration, err := client.WaitUntilSettled(command.Context())
		if err != nil {
			return err
		}
		if err := errors.Join(operator.CheckStaying(configuration, added), operator.CheckRemoved(configuration, removed)); err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), listMembers(configuration), false, formatMembers)
	})
}

func newNodeCancelRemovalCommand() *cobra.Command {
	command := &cobra.Command{Use: "cancel-removal NAME...", Short: "Keep nodes that are leaving but not yet retired", Args: cobra.MinimumNArgs(1)}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, names []string) error {
		nodes, err := parseNodeIDs(names)
		if err != nil {
			return err
		}
		retiredDisks, err := client.CancelRemovals(command.Context(), nodes)
		if err != nil {
			return err
		}
		for _, disk := range retiredDisks {
			command.PrintErrf("Disk %s is retired. To use it again, run: epochstore disk add %s %s\n", disk.ID, disk.ID.GetNode(), disk.Directory)
		}
		return printReport(command.OutOrStdout(), listMembers(client.GetConfiguration()), false, formatMembers)
	})
}

// warnOfShardShortage prints nothing if the configuration cannot be read, because the nodes have been added.
func warnOfShardShortage(command *cobra.Command, client *operator.Operator) {
	configuration, err := client.Refresh(command.Context())
	if err != nil {
		return
	}
	for _, site := range topology.Clusters {
		if shortage := placement.DescribeShardShortage(len(configuration.ListStayingNodes(site)), configuration.ShardCount); shortage != "" {
			command.PrintErrf("Warning: cluster %s has outgrown its shard count. %s They add pack disks, but no write throughput.\n", site, shortage)
		}
	}
}

func parseNodeIDs(names []string) ([]topology.NodeID, error) {
	ids := make([]topology.NodeID, len(names))
	for index, name := range names {
		var err error
		if ids[index], err = topology.ParseNodeID(name); err != nil {
			return nil, err
		}
	}
	return ids, nil
}

// findNodes returns the named nodes of file.
func findNodes(file *config.File, names []string) ([]config.Node, error) {
	ids, err := parseNodeIDs(names)
	if err != nil {
		return nil, err
	}
	nodes := make([]config.Node, len(ids))
	for index, id := range ids {
		if nodes[index], err = file.FindNode(id); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

// findMembers returns the named nodes of file as the control group describes them.
func findMembers(file *config.File, names []string) ([]topology.Node, error) {
	nodes, err := findNodes(file, names)
	members := make([]topology.Node, len(nodes))
	for index, node := range nodes {
		members[index] = node.GetTopology()
	}
	return members, err
}

// member is one row of "node list".
type member struct {
	topology.Node
	ReplicaCount int  `json:"replica_count"`
	IsVoter      bool `json:"is_voter"`
	IsLeaving    bool `json:"is_leaving"`
}

func newNodeListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the members with their replicas and control votes", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		configuration, err := client.Refresh(command.Context())
		if err != nil {
			return err
		}
		members, voters := listMembers(configuration), client.ListAppliedVoters(command.Context())
		for index := range members {
			members[index].IsVoter = slices.Contains(voters, members[index].ID)
		}
		return printReport(command.OutOrStdout(), members, *asJSON, formatMembers)
	})
}

func listMembers(configuration *control.Configuration) []member {
	members := make([]member, len(configuration.Nodes))
	for index, node := range configuration.Nodes {
		members[index] = member{Node: node, IsLeaving: slices.Contains(configuration.Leaving, node.ID)}
		for _, assignment := range configuration.ListAssignments(node.ID) {
			if assignment.ID.IsControl() {
				members[index].IsVoter = true
			} else {
				members[index].ReplicaCount++
			}
		}
	}
	return members
}

func formatMembers(members []member) string {
	var text strings.Builder
	text.WriteString("NODE\tFAILURE DOMAIN\tPEER ADDRESS\tREPLICAS\tVOTER\tLEAVING\n")
	for _, m := range members {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%d\t%t\t%t\n", m.ID, m.FailureDomain, m.PeerAddress, m.ReplicaCount, m.IsVoter, m.IsLeaving)
	}
	return text.String()
}
