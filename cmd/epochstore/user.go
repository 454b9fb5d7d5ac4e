package main

import (
	"context"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/operator"
)

func newUserCommand() *cobra.Command {
	command := newGroupCommand("user", "Manage S3 users and their access keys")
	command.AddCommand(
		newKeyCommand("create NAME", "Create a user and print its first access key", (*operator.Operator).CreateUser),
		newKeyCommand("rotate NAME", "Print a new access key for a user; the old keys work until revoked", (*operator.Operator).AddAccessKey),
		newRemovalCommand("revoke ACCESS_KEY_ID", "Revoke an access key",
			func(id string) control.Command { return control.RevokeAccessKey{ID: id} }),
		newRemovalCommand("delete NAME", "Delete a user who owns no bucket",
			func(name string) control.Command { return control.DeleteUser{Name: name} }),
		newRemovalCommand("suspend NAME", "Refuse every request by a user, and every request to the user's buckets",
			func(name string) control.Command { return control.ChangeUser{Name: name, IsSuspended: new(true)} }),
		newUserChangeCommand("resume NAME", "End the suspension of a user", control.ChangeUser{IsSuspended: new(false)}),
		newUserChangeCommand("deny-bucket-creation NAME", "Refuse a user's requests to create buckets", control.ChangeUser{MayCreateBuckets: new(false)}),
		newUserChangeCommand("allow-bucket-creation NAME", "Let a user create buckets, as a new user can", control.ChangeUser{MayCreateBuckets: new(true)}),
		newUserListCommand(),
	)
	return command
}

// issuedKey is the only output that contains a secret key.
type issuedKey struct {
	Name            string        `json:"name"`
	ID              object.UserID `json:"id"`
	AccessKeyID     string        `json:"access_key_id"`
	SecretAccessKey string        `json:"secret_access_key"`
}

func newKeyCommand(use, description string, issueKey func(*operator.Operator, context.Context, string, *pki.SecretsKey) (control.AccessKey, error)) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: cobra.ExactArgs(1)}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, file *config.File, arguments []string) error {
		secretsKey, err := file.LoadSecretsKey()
		if err != nil {
			return err
		}
		key, err := issueKey(client, command.Context(), arguments[0], secretsKey)
		if err != nil {
			return err
		}
		issued := issuedKey{Name: arguments[0], ID: key.User, AccessKeyID: key.ID, SecretAccessKey: string(key.Secret)}
		return printReport(command.OutOrStdout(), issued, *asJSON, func(k issuedKey) string {
			return fmt.Sprintf("# User %s, ID %s. The secret is not shown again.\nexport AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n",
				k.Name, k.ID, k.AccessKeyID, k.SecretAccessKey)
		})
	})
}

func newRemovalCommand(use, description string, newChange func(argument string) control.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: cobra.ExactArgs(1)}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		revocation, err := client.Revoke(command.Context(), newChange(arguments[0]))
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), revocation, *asJSON, formatRevocation)
	})
}

// newUserChangeCommand takes a change without its Name.
func newUserChangeCommand(use, description string, change control.ChangeUser) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: cobra.ExactArgs(1)}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		change.Name = arguments[0]
		_, err := client.Submit(command.Context(), change)
		return err
	})
}

func formatRevocation(revocation operator.Revocation) string {
	if len(revocation.UnreachableNodes) == 0 {
		return "The revocation is in force on every node.\n"
	}
	return fmt.Sprintf("The revocation is in force for all writes, and for reads on every node except %v, which did not answer.\n"+
		"They learn of it or stop serving by %s, unless allow-stale-reads exempts them.\n",
		revocation.UnreachableNodes, revocation.ReadsEndAt.UTC().Format(time.RFC3339))
}

type listedUser struct {
	*control.User
	AccessKeyIDs []string `json:"access_key_ids"`
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List users and their access key IDs, oldest key first", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		configuration, err := client.DownloadCatalog(command.Context())
		if err != nil {
			return err
		}
		users := []listedUser{}
		for user := range configuration.IterateUsers() {
			listed := listedUser{User: user, AccessKeyIDs: []string{}}
			for _, key := range configuration.ListAccessKeys(user.ID) {
				listed.AccessKeyIDs = append(listed.AccessKeyIDs, key.ID)
			}
			users = append(users, listed)
		}
		return printReport(command.OutOrStdout(), users, *asJSON, formatUsers)
	})
}

func formatUsers(users []listedUser) string {
	var text strings.Builder
	text.WriteString("NAME\tID\tCREATED\tSUSPENDED\tCREATES BUCKETS\tACCESS KEYS\n")
	for _, user := range users {
		created := "-" // The root user is as old as the deployment.
		if !user.CreatedAt.IsZero() {
			created = user.CreatedAt.Format(time.DateOnly)
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%t\t%t\t%s\n", user.Name, user.ID, created, user.IsSuspended, !user.IsBucketCreationDenied, strings.Join(user.AccessKeyIDs, " "))
	}
	return text.String()
}
