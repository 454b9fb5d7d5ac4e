package main

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/operator"
	"github.com/epochstore/epochstore/internal/object"
)

func newUserCommand() *cobra.Command {
	command := newGroupCommand("user", "Manage S3 users and their access keys")
	command.AddCommand(
		newKeyCommand("create NAME", "Create a user and print its first access key",
			func(name string, key control.AccessKey) control.Command {
				return control.CreateUser{Name: name, Key: key}
			}),
		newKeyCommand("rotate NAME", "Print a new access key for a user; the old keys work until revoked",
			func(name string, key control.AccessKey) control.Command {
				return control.AddAccessKey{UserName: name, Key: key}
			}),
		newRemovalCommand("revoke ACCESS_KEY_ID", "Revoke an access key",
			func(id string) control.Command { return control.RevokeAccessKey{ID: id} }),
		newRemovalCommand("delete NAME", "Delete a user who owns no bucket",
			func(name string) control.Command { return control.DeleteUser{Name: name} }),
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

func newKeyCommand(use, description string, newChange func(name string, key control.AccessKey) control.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: cobra.ExactArgs(1)}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		name, key := arguments[0], control.GenerateAccessKey()
		configuration, err := client.Submit(command.Context(), newChange(name, key))
		if err != nil {
			return err
		}
		stored := configuration.AccessKeys[key.ID]
		if stored == nil {
			return fmt.Errorf("user %q was deleted by a concurrent command", name)
		}
		issued := issuedKey{Name: name, ID: stored.User, AccessKeyID: key.ID, SecretAccessKey: string(key.Secret)}
		return printReport(command.OutOrStdout(), issued, *asJSON, func(k issuedKey) string {
			return fmt.Sprintf("# User %s, ID %s. The secret is not shown again.\nexport AWS_ACCESS_KEY_ID=%s\nexport AWS_SECRET_ACCESS_KEY=%s\n",
				k.Name, k.ID, k.AccessKeyID, k.SecretAccessKey)
		})
	})
}

func newRemovalCommand(use, description string, newChange func(argument string) control.Command) *cobra.Command {
	command := &cobra.Command{Use: use, Short: description, Args: cobra.ExactArgs(1)}
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, arguments []string) error {
		_, err := client.Submit(command.Context(), newChange(arguments[0]))
		return err
	})
}

type listedUser struct {
	*control.User
	AccessKeyIDs []string `json:"access_key_ids"`
}

func newUserListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List users and their access key IDs, oldest key first", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		configuration, err := client.Refresh(command.Context())
		if err != nil {
			return err
		}
		users := []listedUser{}
		for _, user := range configuration.Users {
			listed := listedUser{User: user, AccessKeyIDs: []string{}}
			for _, key := range configuration.ListAccessKeys(user.ID) {
				listed.AccessKeyIDs = append(listed.AccessKeyIDs, key.ID)
			}
			users = append(users, listed)
		}
		slices.SortFunc(users, func(x, y listedUser) int { return cmp.Compare(x.Name, y.Name) })
		return printReport(command.OutOrStdout(), users, *asJSON, formatUsers)
	})
}

func formatUsers(users []listedUser) string {
	var text strings.Builder
	text.WriteString("NAME\tID\tCREATED\tACCESS KEYS\n")
	for _, user := range users {
		created := "-" // The root user is as old as the deployment.
		if !user.CreatedAt.IsZero() {
			created = user.CreatedAt.Format(time.DateOnly)
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\n", user.Name, user.ID, created, strings.Join(user.AccessKeyIDs, " "))
	}
	return text.String()
}
