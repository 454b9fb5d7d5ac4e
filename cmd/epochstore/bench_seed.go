package main

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/node"
	"github.com/epochstore/epochstore/internal/tools/archive"
	"github.com/epochstore/epochstore/internal/topology"
)

func newBenchSeedCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "seed-archive NODE BUCKET_ID OWNER_ID OBJECT_COUNT",
		Short: "Write a benchmark's old objects into the index of a stopped node",
		Long: `"bench failback --old-objects" passes the fault "seed-archive BUCKET_ID OWNER_ID OBJECT_COUNT"
to its --fault-command, which must run this command for every node of both clusters.
For the fault "seed-versioned-archive", it must add --versioned.
It refuses a node that has ever stored an object.`,
		Args: cobra.ExactArgs(4),
	}
	loadConfig := addConfigFlag(command)
	isVersioned := command.Flags().Bool("versioned", false, "write each object as a version with an ID")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		id, err := topology.ParseNodeID(arguments[0])
		if err != nil {
			return fmt.Errorf("NODE: %w", err)
		}
		objects, err := archive.ParseArguments(arguments[1], arguments[2], arguments[3])
		if err != nil {
			return err
		}
		objects.IsVersioned = *isVersioned
		file, err := loadConfig()
		if err != nil {
			return err
		}
		return objects.SeedNode(command.Context(), node.Options{FS: vfs.Default, Config: file, ID: id, Logger: slog.New(slog.NewTextHandler(command.ErrOrStderr(), nil))})
	}
	return command
}
