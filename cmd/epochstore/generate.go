package main

import (
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/deploy"
)

func newGenerateCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generate",
		Short: "Overwrite the HAProxy configuration and the systemd units beside the configuration file",
		Args:  cobra.NoArgs,
	}
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		directory := filepath.Dir(file.Path)
		if err := deploy.WriteFiles(file, directory); err != nil {
			return err
		}
		command.Printf("Wrote the HAProxy configuration and the systemd units to %s.\n", directory)
		return nil
	}
	return command
}
