package main

import (
	"crypto/tls"
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control/operator"
	"github.com/epochstore/epochstore/internal/network/pki"
)

func newCertificatesCommand() *cobra.Command {
	rotate := newGroupCommand("rotate", "Replace the certificate authority in three steps: trust, reissue and finish")
	rotate.AddCommand(
		newFileCommand("trust", "Step 1: create the next authority, and trust it beside the present one", (*config.File).TrustNextAuthority,
			"Copy ca.crt to every host and to the S3 clients that use it, and reload HAProxy. Then run: epochstore certificates rotate reissue"),
		newFileCommand("reissue", "Step 2: reissue the certificates with the next authority", (*config.File).ActivateNextAuthority,
			"Copy the certificates to the hosts, reload HAProxy, and issue the named operators' certificates again. Then run: epochstore certificates rotate finish"),
		newFileCommand("finish", "Step 3: stop trusting the previous authority", (*config.File).RetirePreviousAuthority,
			"Copy ca.crt to every host and to the S3 clients that use it, and reload HAProxy."),
	)
	command := newGroupCommand("certificates", "Issue, renew and revoke certificates, and rotate their authority")
	command.AddCommand(rotate, newCertificateIssueCommand(), newCertificateRevokeCommand(), newCertificateRenewCommand())
	return command
}

// newFileCommand returns a command that only changes the files of a deployment, and then prints nextStep.
func newFileCommand(name, description string, changeFiles func(*config.File) error, nextStep string) *cobra.Command {
	command := &cobra.Command{Use: name, Short: description, Args: cobra.NoArgs}
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		if err := changeFiles(file); err != nil {
			return err
		}
		command.Printf("Updated %s.\n%s\n", file.GetCertificateDirectory(), nextStep)
		return nil
	}
	return command
}

func newCertificateRenewCommand() *cobra.Command {
	var hadExpired bool
	renewFiles := func(file *config.File) error {
		replaced, err := tls.LoadX509KeyPair(pki.GetPaths(file.GetCertificateDirectory(), pki.Operator))
		hadExpired = err == nil && time.Now().After(replaced.Leaf.NotAfter)
		return file.RenewCertificates()
	}
	command := newFileCommand("renew", "Reissue every certificate, extend the authority, and revoke the replaced operator certificate", renewFiles,
		"Copy the certificates to the hosts, in any order. Nodes need no restart; reload HAProxy.")
	command.PostRunE = wrapOperatorRunner(func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		if hadExpired { // So have those of the nodes, which cannot be reached until they have the new files.
			return nil
		}
		if err := revokeCertificates(command, client, pki.Operator); err != nil {
			return fmt.Errorf("the replaced operator certificate is still valid (%w); run later: epochstore certificates revoke operator", err)
		}
		return nil
	})
	return command
}

func newCertificateIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue NAME --dir DIRECTORY", Short: "Issue an operator certificate under a name for the audit log", Args: cobra.ExactArgs(1)}
	loadConfig := addConfigFlag(command)
	outputDirectory := command.Flags().String("dir", "", "new `directory` for operator.crt and operator.key")
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *outputDirectory == "" {
			return errors.New("--dir is required")
		}
		file, err := loadConfig()
		if err == nil {
			err = file.IssueOperatorCertificate(arguments[0], *outputDirectory)
		}
		if err == nil {
			command.Printf("Wrote operator.crt and operator.key to %s. They belong in the certificate directory of %s.\n", *outputDirectory, arguments[0])
		}
		return err
	}
	return command
}

func newCertificateRevokeCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "revoke NAME",
		Short: "Revoke the certificates issued so far to an operator, except the one in use",
		Long:  "Revoke every certificate issued so far to an operator, except the one that runs this command.\nThose from init and renew have the name \"operator\".",
		Args:  cobra.ExactArgs(1),
	}
	force := command.Flags().Bool("force", false, "accept a name that was issued elsewhere and is not in the audit log")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		configuration, err := client.DownloadCatalog(command.Context())
		if err != nil {
			return err
		}
		name := arguments[0]
		isKnown := name == pki.Operator || file.HasIssuedOperatorCertificate(name)
		for entry := range configuration.IterateAuditLog() {
			isKnown = isKnown || entry.Operator == name
		}
		if !isKnown && !*force {
			return fmt.Errorf("no known operator is named %q; if the certificate was issued on another host, add --force", name)
		}
		return revokeCertificates(command, client, name)
	})
}

func revokeCertificates(command *cobra.Command, client *operator.Operator, name string) error {
	unreachable, err := client.RevokeCertificates(command.Context(), name)
	if err != nil {
		return err
	}
	message := fmt.Sprintf("The certificates of %q are revoked, except the one that ran this command.\n", name)
	if len(unreachable) > 0 {
		message += fmt.Sprintf("Nodes %v did not answer, and accept them until they reach the control group.\n", unreachable)
	}
	_, err = fmt.Fprint(command.OutOrStdout(), message)
	return err
}
