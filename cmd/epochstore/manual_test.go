package main

import (
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

// listCodeWords returns the words of the code spans in a page under docs/.
func listCodeWords(t *testing.T, page string) (words []string) {
	content, err := os.ReadFile("../../docs/" + page)
	require.NoError(t, err)
	for _, span := range regexp.MustCompile("`[^`\n]+`").FindAllString(string(content), -1) {
		words = append(words, strings.Fields(strings.Trim(span, "`"))...)
	}
	return words
}

func TestEveryCommandIsDocumented(t *testing.T) {
	commandWords, faultWords := listCodeWords(t, "cli.md"), listCodeWords(t, "local-cluster.md")
	var checkChildren func(parent *cobra.Command)
	checkChildren = func(parent *cobra.Command) {
		page, words := "cli.md", commandWords
		if parent.Name() == "fault" {
			page, words = "local-cluster.md", faultWords
		}
		for _, command := range parent.Commands() {
			if !command.Hidden && !slices.Contains(words, command.Name()) {
				t.Errorf("docs/%s does not name the command %q", page, command.CommandPath())
			}
			checkChildren(command)
		}
	}
	checkChildren(newRootCommand())
}
