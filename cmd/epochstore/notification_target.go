package main

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/bucket/notification"
	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/operator"
)

// targetDescription is a control.NotificationTarget without its token.
type targetDescription struct {
	Name     string `json:"name"`
	ARN      string `json:"arn"`
	URL      string `json:"url"`
	Subject  string `json:"subject,omitempty"`
	HasToken bool   `json:"has_token"`
}

func newNotificationTargetCommand() *cobra.Command {
	command := newGroupCommand("notification-target", "Manage the addresses to which buckets can push their events")
	command.AddCommand(newTargetAddCommand(), newTargetRemoveCommand(), newTargetListCommand())
	return command
}

func newTargetAddCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "add NAME --webhook URL | --nats URL",
		Short: "Add a target or replace its address, and print its ARN",
		Long: `Add a webhook or a NATS JetStream subject, and print the ARN by which the owner of any bucket
can name it in PutBucketNotificationConfiguration. A stream must capture the subject.

If the target exists, this replaces its address and token. The undelivered events then go there.`,
		Example: "  epochstore notification-target add thumbnails --webhook https://thumbnails.internal/events --token-file token.txt",
		Args:    cobra.ExactArgs(1),
	}
	var target control.NotificationTarget
	command.Flags().StringVar(&target.WebhookURL, "webhook", "", "`URL` that receives POST requests")
	command.Flags().StringVar(&target.NATSURLs, "nats", "", "`URLs` of NATS servers, separated by commas")
	command.Flags().StringVar(&target.NATSSubject, "subject", "", "NATS `subject` (default epochstore.NAME)")
	tokenPath := command.Flags().String("token-file", "", "`file` with a bearer token for the webhook, or a token for NATS")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		change := control.SetNotificationTarget{Name: arguments[0], Target: &target, SecretsKeyID: file.SecretsKeyID}
		if target.NATSURLs != "" {
			target.NATSSubject = cmp.Or(target.NATSSubject, "epochstore."+change.Name)
		}
		if *tokenPath != "" {
			configuration, err := client.Refresh(command.Context())
			if err != nil {
				return err
			}
			words, encryptionKey, err := loadSecretFile(configuration, file, *tokenPath, 1, "one token")
			if err != nil {
				return fmt.Errorf("--token-file: %w", err)
			}
			target.SetToken(change.Name, words[0], encryptionKey)
		}
		if _, err := client.Submit(command.Context(), change); err != nil {
			return err
		}
		_, err := fmt.Fprintln(command.OutOrStdout(), notification.FormatARN(change.Name))
		return err
	})
}

// loadSecretFile returns the wordCount words of the file at path, and the key that encrypts new secrets.
func loadSecretFile(configuration *control.Configuration, file *config.File, path string, wordCount int, description string) ([]string, *pki.EncryptionKey, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, nil, err
	}
	words := strings.Fields(string(content))
	if len(words) != wordCount {
		return nil, nil, fmt.Errorf("%s has %d words, expected %s", path, len(words), description)
	}
	secretsKey, err := file.LoadSecretsKey()
	if err != nil {
		return nil, nil, err
	}
	encryptionKey, err := configuration.SelectEncryptionKey(secretsKey)
	if err == nil && encryptionKey == nil {
		err = errors.New(`the deployment has no secrets key; run "epochstore encrypt-secrets" first`)
	}
	return words, encryptionKey, err
}

func newTargetRemoveCommand() *cobra.Command {
	command := &cobra.Command{Use: "remove NAME", Short: "Remove a target, so that the rules that name it deliver nothing", Args: cobra.ExactArgs(1)}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		_, err := client.Submit(command.Context(), control.SetNotificationTarget{Name: arguments[0]})
		return err
	})
}

func newTargetListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: `List the targets; "epochstore status" shows their lag`, Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		configuration, err := client.Refresh(command.Context())
		if err != nil {
			return err
		}
		descriptions := []targetDescription{}
		for _, name := range slices.Sorted(maps.Keys(configuration.NotificationTargets)) {
			target := configuration.NotificationTargets[name]
			descriptions = append(descriptions, targetDescription{name, notification.FormatARN(name), target.WebhookURL + target.NATSURLs, target.NATSSubject, len(target.EncryptedToken) > 0})
		}
		return printReport(command.OutOrStdout(), descriptions, *asJSON, formatTargets)
	})
}

func formatTargets(targets []targetDescription) string {
	var text strings.Builder
	text.WriteString("ARN\tURL\tSUBJECT\tTOKEN\n")
	for _, target := range targets {
		fmt.Fprintf(&text, "%s\t%s\t%s\t%t\n", target.ARN, target.URL, cmp.Or(target.Subject, "-"), target.HasToken)
	}
	return text.String()
}
