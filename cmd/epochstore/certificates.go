package main

import "github.com/spf13/cobra"

func newCertificatesCommand() *cobra.Command {
	renew := &cobra.Command{
		Use:   "renew",
		Short: "Reissue every certificate of the deployment's authority, and extend the authority",
		Args:  cobra.NoArgs,
	}
	loadConfig := addConfigFlag(renew)
	renew.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		if err := file.RenewCertificates(); err != nil {
			return err
		}
		command.Printf("Renewed the certificates in %s.\nCopy them to the hosts, in any order. Nodes need no restart; reload HAProxy.\n", file.GetCertificateDirectory())
		return nil
	}
	command := newGroupCommand("certificates", "Issue, revoke, renew and rotate the certificates of a deployment")
	command.AddCommand(renew, newCertificateIssueCommand(), newCertificateRegisterCommand(), newCertificateRevokeCommand(), newCertificateListCommand(), newCertificateRotationCommand())
	return command
}
