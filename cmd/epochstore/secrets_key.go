package main

import (
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control/operator"
)

func newSecretsKeyCommand() *cobra.Command {
	add := newFileCommand("add", "Step 1: add a new key to secrets.key", (*config.File).AddSecretsKey,
		"Copy secrets.key and the configuration file to the operators and to every node of a and b, and restart those one at a time.\nThen run: epochstore secrets-key apply")
	apply := &cobra.Command{Use: "apply", Short: "Step 2: encrypt every secret key with the new key", Args: cobra.NoArgs}
	setOperatorRunner(apply, func(command *cobra.Command, client *operator.Operator, file *config.File, _ []string) error {
		secretsKey, err := file.LoadSecretsKey()
		if err == nil {
			err = client.ReencryptSecrets(command.Context(), secretsKey)
		}
		if err == nil {
			command.Printf("Every secret key is encrypted with key %s.\n", secretsKey.GetID())
		}
		return err
	})
	command := newGroupCommand("secrets-key", "Replace the key that encrypts secret keys in two steps: add and apply")
	command.AddCommand(add, apply)
	return command
}
