package main

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/control/operator"
)

func newAuditCommand() *cobra.Command {
	command := &cobra.Command{Use: "audit", Short: "Print who ran which operator commands, oldest first", Args: cobra.NoArgs}
	asJSON := command.Flags().Bool("json", false, "print JSON")
	return setOperatorRunner(command, func(command *cobra.Command, client *operator.Operator, _ *config.File, _ []string) error {
		configuration, err := client.DownloadCatalog(command.Context())
		if err != nil {
			return err
		}
		return printReport(command.OutOrStdout(), slices.AppendSeq([]control.AuditEntry{}, configuration.IterateAuditLog()), *asJSON, formatAuditLog)
	})
}

func formatAuditLog(entries []control.AuditEntry) string {
	var text strings.Builder
	text.WriteString("TIME\tOPERATOR\tSERIAL\tADDRESS\tCOMMAND: CHANGE\n")
	for _, entry := range entries {
		fmt.Fprintf(&text, "%s\t%s\t%.8s\t%s\t%s: %s\n", entry.Time.Format(time.RFC3339), entry.Operator, entry.Serial, cmp.Or(entry.Address, "-"),
			quoteIfUnprintable(entry.CommandLine), quoteIfUnprintable(entry.Change))
	}
	return text.String()
}

// quoteIfUnprintable is quoteIfNeeded for text that usually contains quotation marks.
func quoteIfUnprintable(text string) string {
	if strings.ContainsFunc(text, func(character rune) bool { return !strconv.IsPrint(character) }) {
		return strconv.Quote(text)
	}
	return text
}

// formatCommandLine returns the text of AuditEntry.CommandLine. No operator command takes a secret as an argument.
func formatCommandLine(command *cobra.Command) string {
	words := slices.Concat(strings.Fields(command.CommandPath())[1:], command.Flags().Args())
	command.Flags().Visit(func(flag *pflag.Flag) {
		if flag.Name != configFlagName {
			words = append(words, "--"+flag.Name+"="+flag.Value.String())
		}
	})
	for index, word := range words {
		if word == "" || strings.Contains(word, " ") || quoteIfNeeded(word) != word {
			words[index] = strconv.Quote(word)
		}
	}
	return strings.Join(words, " ")
}
