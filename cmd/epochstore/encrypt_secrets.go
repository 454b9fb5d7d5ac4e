package main

import (
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
)

func newEncryptSecretsCommand() *cobra.Command {
	command := &cobra.Command{Use: "encrypt-secrets", Short: "Create the key that encrypts secret keys, for a deployment of release 1.0.0", Args: cobra.NoArgs}
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		if err := file.CreateSecretsKey(); err != nil {
			return err
		}
		command.Printf("Wrote %s in %s, and updated %s. Copy both to every node of a and b.\n"+
			"Give the witness only %s, as its configuration file.\nThe nodes encrypt the stored secret keys once they have restarted.\n",
			pki.SecretsKeyFile, file.GetCertificateDirectory(), file.Path, config.WitnessFileName)
		return nil
	}
	return command
}
