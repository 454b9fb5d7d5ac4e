package main

import (
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control/operator"
)

// operatorRunner is the body of a command that changes the deployment.
type operatorRunner func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error

// setOperatorRunner adds --config to command, makes it call run with a client, and returns it.
func setOperatorRunner(command *cobra.Command, run operatorRunner) *cobra.Command {
	addConfigFlag(command)
	command.RunE = wrapOperatorRunner(run)
	return command
}

func wrapOperatorRunner(run operatorRunner) func(*cobra.Command, []string) error {
	return func(command *cobra.Command, arguments []string) error {
		file, err := loadConfigFile(command)
		if err != nil {
			return err
		}
		client, err := operator.Dial(file)
		if err != nil {
			return err
		}
		defer client.Close()
		client.CommandLine = formatCommandLine(command)
		return run(command, client, file, arguments)
	}
}
