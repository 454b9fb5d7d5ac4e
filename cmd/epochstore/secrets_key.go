package main

import (
	"context"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/operator"
)

func newSecretsKeyCommand() *cobra.Command {
	rotate := newGroupCommand("rotate", "Replace the key, in three steps")
	rotate.AddCommand(
		newSecretsKeyStep("add", "Add the next key to secrets.key", (*operator.Operator).AddSecretsKey,
			`Copy secrets.key to every node of a and b, and to the other operators. Then run "secrets-key rotate reencrypt".`),
		newSecretsKeyStep("reencrypt", "Encrypt every stored secret with the next key, once every node has it", (*operator.Operator).ReencryptSecrets,
			`The stored secrets are encrypted with the new key. Now run "secrets-key rotate finish".`),
		newSecretsKeyStep("finish", "Delete the old key from secrets.key, once no member needs it", (*operator.Operator).RetireSecretsKeys,
			"secrets.key no longer has the old key. Copy it to every node of a and b, to the other operators, and to your backup."),
	)
	command := newGroupCommand("secrets-key", "Rotate the key that encrypts secret keys and notification tokens")
	command.AddCommand(rotate)
	return command
}

func newSecretsKeyStep(name, description string, runStep func(*operator.Operator, context.Context, *pki.SecretsKey) error, result string) *cobra.Command {
	return newRotationStep(name, description, func(command *cobra.Command, client *operator.Operator, file *config.File) error {
		secretsKey, err := file.LoadSecretsKey()
		if err != nil {
			return err
		}
		return runStep(client, command.Context(), secretsKey)
	}, result)
}
