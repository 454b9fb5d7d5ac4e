package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/operator"
)

func newCertificateRotationCommand() *cobra.Command {
	command := newGroupCommand("rotate", "Replace the certificate authority, in four steps; needs ca.key")
	command.AddCommand(
		newRotationStep("trust", "Create the next authority, and add it to ca.crt", trustSuccessor,
			`Copy ca.crt to every host and S3 client, and reload HAProxy. Then run "certificates rotate reissue".`),
		newRotationStep("reissue", "Reissue the certificates, once every member trusts the next authority", reissueWithSuccessor,
			`Copy each host's certificates to it, reload HAProxy, and issue those of named operators again. Then run "certificates rotate finish".`),
		newRotationStep("finish", "Remove the old authority from ca.crt, once every member has a new certificate", retirePredecessor,
			`Copy ca.crt to every host. Then run "certificates rotate check".`),
		newRotationStep("check", "Confirm that no member trusts any other authority than the current one", checkAuthorityIsExclusive,
			"Every member trusts only the current authority."),
	)
	return command
}

func newRotationStep(name, description string, runStep func(*cobra.Command, *operator.Operator, *config.File) error, result string) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, _ []string) error {
		if err := runStep(command, client, file); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), result)
		return err
	})
}

func trustSuccessor(_ *cobra.Command, _ *operator.Operator, file *config.File) error {
	return pki.TrustSuccessor(file.GetCertificateDirectory(), file.DeploymentID)
}

func reissueWithSuccessor(command *cobra.Command, client *operator.Operator, file *config.File) error {
	successor, _, err := pki.LoadSuccessor(file.GetCertificateDirectory())
	if err != nil {
		return err
	}
	if err := client.ConfirmAuthority(command.Context(), successor, "trust the next authority", func(use pki.AuthorityUse) bool { return use.IsTrusted }); err != nil {
		return err
	}
	return file.ReissueWithSuccessor()
}

func retirePredecessor(command *cobra.Command, client *operator.Operator, file *config.File) error {
	successor, _, err := pki.LoadSuccessor(file.GetCertificateDirectory())
	if err != nil {
		return err
	}
	if err := client.ConfirmAuthority(command.Context(), successor, "have a certificate of the next authority", func(use pki.AuthorityUse) bool { return use.IsIssuer }); err != nil {
		return err
	}
	return pki.RetirePredecessor(file.GetCertificateDirectory())
}

func checkAuthorityIsExclusive(command *cobra.Command, client *operator.Operator, file *config.File) error {
	authority, err := pki.LoadAuthority(file.GetCertificateDirectory())
	if err != nil {
		return err
	}
	return client.ConfirmAuthority(command.Context(), authority, "have the current ca.crt, with one authority", func(use pki.AuthorityUse) bool { return use.IsExclusive })
}
