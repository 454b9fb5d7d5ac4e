package main

import (
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/operator"
)

// operatorRunner is the body of a command that changes the deployment.
type operatorRunner func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error

// setOperatorRunner adds --config to command, makes it call run with a client, and returns it.
func setOperatorRunner(command *cobra.Command, run operatorRunner) *cobra.Command {
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		client, err := operator.Dial(file)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, file, arguments)
	}
	return command
}
