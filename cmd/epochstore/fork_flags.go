package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/operator"
)

// addForkFlags adds the flags that the commands which start a control group share. The returned function parses them.
func addForkFlags(command *cobra.Command) (parseOptions func() (operator.ForkOptions, error)) {
	unusedNames := command.Flags().StringSlice("confirm-unused", nil, "state that these `nodes` of the configuration file have never been members")
	dateText := command.Flags().String("accept-state-from", "", "start from the control state of this `date`, which the command prints if every node has restarted")
	return func() (options operator.ForkOptions, err error) {
		if options.Unused, err = parseNodeIDs(*unusedNames); err != nil {
			return options, fmt.Errorf("--confirm-unused: %w", err)
		}
		if *dateText == "" {
			return options, nil
		}
		date, err := time.Parse(time.RFC3339, *dateText)
		if err != nil {
			return options, fmt.Errorf("--accept-state-from is %q, expected the date that the command prints without it, such as 2026-01-31T08:00:00Z", *dateText)
		}
		options.AcceptedStateDate = &date
		return options, nil
	}
}

// addAcceptingCommand ends an operator.StateNotAcceptedError with the command line that accepts the state. It returns any other err unchanged.
func addAcceptingCommand(command *cobra.Command, err error) error {
	refusal, isRefusal := errors.AsType[*operator.StateNotAcceptedError](err)
	if !isRefusal {
		return err
	}
	words := []string{command.CommandPath()}
	for _, name := range []string{"config", "to", "force", "confirm-stopped", "confirm-unused", "after-generation", "timeout"} {
		switch flag := command.Flags().Lookup(name); {
		case flag == nil || !flag.Changed:
		case flag.Value.Type() == "bool":
			words = append(words, "--"+name)
		case flag.Value.Type() == "stringSlice":
			words = append(words, "--"+name, quoteShellWord(strings.Trim(flag.Value.String(), "[]")))
		default:
			words = append(words, "--"+name, quoteShellWord(flag.Value.String()))
		}
	}
	return fmt.Errorf("%w. Otherwise run:\n  %s --accept-state-from %s", err, strings.Join(words, " "), refusal.Date.Format(time.RFC3339))
}

func quoteShellWord(word string) string {
	if word != "" && !strings.ContainsAny(word, " \t\n\"'\\$`&|;<>()*?[]{}~#!") {
		return word
	}
	return "'" + strings.ReplaceAll(word, "'", `'\''`) + "'"
}
