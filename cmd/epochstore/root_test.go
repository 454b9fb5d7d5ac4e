package main

import (
	"io"
	"strings"
	"testing"

	"github.com/spf13/cobra"
)

// listGroupPaths returns the arguments that select command and each of its descendants that has subcommands.
func listGroupPaths(command *cobra.Command) (paths [][]string) {
	for _, child := range command.Commands() {
		if child.HasSubCommands() {
			paths = append(paths, listGroupPaths(child)...)
		}
	}
	return append(paths, strings.Fields(command.CommandPath())[1:])
}

func TestUnknownSubcommandFails(t *testing.T) {
	for _, path := range listGroupPaths(newRootCommand()) {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(append(path, "misspelled"))
		if err := root.Execute(); err == nil || !strings.Contains(err.Error(), `"misspelled"`) {
			t.Errorf("epochstore %v misspelled returned %v, expected an error that names the subcommand", path, err)
		}
	}
}

func TestFlagMayFollowANegativeClockOffset(t *testing.T) {
	root, directory := newRootCommand(), t.TempDir()
	root.SetArgs([]string{"dev", "fault", "set-clock-offset", "a", "-30", "--dir", directory})
	if err := root.Execute(); err == nil || !strings.Contains(err.Error(), directory) {
		t.Errorf("the command returned %v, expected an error that names the empty directory", err)
	}
}
