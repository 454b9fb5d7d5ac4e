package main

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/operator"
)

const (
	defaultOperatorLifetime = 365 * 24 * time.Hour
	registrationTimeout     = 10 * time.Second
)

func newCertificateIssueCommand() *cobra.Command {
	command := &cobra.Command{Use: "issue NAME", Short: "Issue the certificate of a named operator; needs ca.key", Args: cobra.ExactArgs(1)}
	role := command.Flags().String("role", string(pki.RoleObserve), "observe, failover, manage or destroy; each `role` includes the earlier ones")
	lifetime := command.Flags().Duration("lifetime", defaultOperatorLifetime, "time until the certificate expires")
	outputDirectory := command.Flags().String("dir", "", "`directory` for operator.crt and operator.key (required)")
	asJSON := command.Flags().Bool("json", false, "print JSON")
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		if *outputDirectory == "" {
			return errors.New("--dir is required")
		}
		file, err := loadConfig()
		if err != nil {
			return err
		}
		identity, err := file.IssueOperatorCertificate(*outputDirectory, arguments[0], pki.Role(*role), *lifetime)
		if err != nil {
			return err
		}
		if err := registerCertificate(command.Context(), file, *identity); err != nil {
			command.PrintErrf("The certificate is valid, but no alert will announce its expiry until you run \"epochstore certificates register\": %v\n", err)
		}
		return printReport(command.OutOrStdout(), identity, *asJSON, func(issued *pki.OperatorIdentity) string {
			return fmt.Sprintf("Issued certificate %s to %s with the role %s, until %s.\nMove the files in %s to that operator's certificate directory, beside ca.crt.\n",
				issued.Serial, issued.Name, issued.Role, issued.ExpiresAt.Format(time.RFC3339), *outputDirectory)
		})
	}
	return command
}

// registerCertificate may fail without harm: an operator must be able to replace a revoked or expired certificate, also during an outage.
func registerCertificate(ctx context.Context, file *config.File, identity pki.OperatorIdentity) error {
	client, err := operator.Dial(file)
	if err != nil {
		return err
	}
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, registrationTimeout)
	defer cancel()
	return client.RegisterCertificates(ctx, identity)
}

func newCertificateRegisterCommand() *cobra.Command {
	command := &cobra.Command{Use: "register", Short: "Have the expiry of every certificate that this host has issued announced", Args: cobra.NoArgs}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, _ []string) error {
		issued, err := pki.ListOperators(file.GetCertificateDirectory())
		if err != nil {
			return err
		} else if len(issued) == 0 {
			return errors.New("this host has issued no certificate to a named operator; run the command where ca.key is")
		}
		return client.RegisterCertificates(command.Context(), issued...)
	})
}

func newCertificateRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke {NAME | --serial SERIAL}", Short: "Revoke every certificate of an operator for good, or one certificate", Args: cobra.MaximumNArgs(1)}
	serial := command.Flags().String("serial", "", "serial `number` of the certificate")
	isForced := command.Flags().Bool("force", false, "revoke a certificate that was not issued on this host")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		revocation := pki.Revocation{Name: strings.Join(arguments, ""), Serial: *serial}
		issued, err := pki.ListOperators(file.GetCertificateDirectory())
		if err := errors.Join(revocation.Validate(), err); err != nil {
			return err
		}
		isKnown := revocation.Name == pki.Operator || slices.ContainsFunc(issued, func(identity pki.OperatorIdentity) bool { return identity.IsRevokedBy(revocation) })
		if !isKnown && !*isForced {
			return fmt.Errorf("this host has issued no certificate with the name or serial number %q; check the spelling, or pass --force", revocation.Name+revocation.Serial)
		}
		unreachable, err := client.RevokeCertificates(command.Context(), revocation)
		if err != nil {
			return err
		}
		result := "The revocation is in force on every node.\n"
		if len(unreachable) > 0 {
			result = fmt.Sprintf("The revocation is in force on every node except %v, which did not answer. They accept the certificate until they reach the control group.\n", unreachable)
		}
		_, err = fmt.Fprint(command.OutOrStdout(), result)
		return err
	})
}

type listedCertificate struct {
	pki.OperatorIdentity
	IsRevoked bool `json:"is_revoked"`
}

func newCertificateListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the operator certificates that this host has issued", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, _ []string) error {
		issued, err := pki.ListOperators(file.GetCertificateDirectory())
		if err != nil {
			return err
		}
		configuration, err := client.Refresh(command.Context())
		if err != nil {
			return err
		}
		listed := []listedCertificate{}
		for _, identity := range issued {
			listed = append(listed, listedCertificate{identity, identity.IsRevokedBy(configuration.CertificateRevocations...)})
		}
		return printReport(command.OutOrStdout(), listed, *asJSON, formatCertificates)
	})
}

func formatCertificates(certificates []listedCertificate) string {
	var text strings.Builder
	text.WriteString("NAME\tROLE\tEXPIRES\tREVOKED\tSERIAL\n")
	for _, listed := range certificates {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%t\t%s\n", listed.Name, listed.Role, listed.ExpiresAt.Format(time.DateOnly), listed.IsRevoked, listed.Serial)
	}
	return text.String()
}
