package main

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/operator"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "Print the commands of operators and the changes of buckets, oldest first", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		auditLog, err := client.ReadAuditLog(command.Context())
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), auditLog, *asJSON, formatAuditLog)
	})
}

func formatAuditLog(auditLog controlrpc.AuditLog) string {
	var text strings.Builder
	text.WriteString("TIME\tACTOR\tADDRESS\tOUTCOME\tACTION\n")
	for _, entry := range auditLog.Entries {
		actor := "user " + cmp.Or(entry.User, "(anonymous)")
		if entry.Operator != "" {
			actor = "operator " + entry.Operator
		} else if entry.Session != "" {
			actor += " as " + entry.Session
		}
		action := strings.TrimSpace(entry.Action + " " + entry.Arguments)
		if entry.Node != 0 {
			action += fmt.Sprintf(" on %s", entry.Node)
		}
		if entry.Reason != "" {
			action += ": " + entry.Reason
		}
		if strings.ContainsFunc(action, func(character rune) bool { return !strconv.IsPrint(character) }) {
			action = strconv.Quote(action)
		}
		fmt.Fprintf(&text, "%s\t%s\t%s\t%s\t%s\n", entry.Time.Format(time.RFC3339), actor, cmp.Or(entry.Address, "-"), entry.Outcome, action)
	}
	if len(auditLog.UnreachableNodes) > 0 {
		fmt.Fprintf(&text, "Nodes %v did not answer, and may have further entries.\n", auditLog.UnreachableNodes)
	}
	return text.String()
}
