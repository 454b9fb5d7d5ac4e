package main

import (
	"encoding/json"
	"io"
	"strconv"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
)

// adminRunner is the body of a command that queries the deployment.
type adminRunner func(command *cobra.Command, client *admin.Client, arguments []string) error

// setAdminRunner adds --config to command and makes it call run with a client.
func setAdminRunner(command *cobra.Command, run adminRunner) {
	loadConfig := addConfigFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		client, err := admin.Dial(file)
		if err != nil {
			return err
		}
		defer client.Close()
		return run(command, client, arguments)
	}
}

// printReport writes report as JSON, or else as the tab-separated columns that format returns.
func printReport[Report any](output io.Writer, report Report, asJSON bool, format func(Report) string) error {
	if asJSON {
		encoder := json.NewEncoder(output)
		encoder.SetIndent("", "  ")
		return encoder.Encode(report)
	}
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	if _, err := io.WriteString(table, format(report)); err != nil {
		return err
	}
	return table.Flush()
}

// quoteIfNeeded keeps control characters in users' text from reaching the terminal.
func quoteIfNeeded(text string) string {
	if quoted := strconv.Quote(text); quoted[1:len(quoted)-1] != text || strings.TrimSpace(text) != text {
		return quoted
	}
	return text
}
