package main

import (
	"bufio"
	"encoding/json"
	"errors"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/admin"
)

// printDrainedKeys streams one line per key to standard output, and says on standard error if keys are missing.
func printDrainedKeys(command *cobra.Command, client *admin.Client, query admin.DrainQuery, asJSON bool) error {
	output := bufio.NewWriter(command.OutOrStdout())
	encoder := json.NewEncoder(output)
	summary, err := client.ListDrainedKeys(command.Context(), query, func(key admin.DrainedKey) error {
		if asJSON {
			return encoder.Encode(key)
		}
		_, err := output.WriteString(formatDrainedKey(key))
		return err
	})
	if err := errors.Join(err, output.Flush()); err != nil {
		return err
	}
	if summary.BacklogObjects > 0 {
		command.PrintErrf("The list is incomplete: %d objects of epoch %d were still unshipped.\n", summary.BacklogObjects, summary.Epoch)
	}
	if len(summary.LostShards) > 0 {
		command.PrintErrf("The list is incomplete: %d shards lost the results of epoch %d in a restore or rebuild.\n", len(summary.LostShards), summary.Epoch)
	}
	if summary.IsAbandoned {
		command.PrintErr(abandonedEpochNote)
	}
	if len(summary.CoveredEpochs) > 0 {
		command.PrintErr(formatCoveredEpochs(summary.CoveredEpochs))
	}
	if summary.HasExpired {
		command.PrintErrf("The list may be incomplete: the retention period of epoch %d or a later one has ended.\n", summary.Epoch)
	}
	return nil
}

// formatDrainedKey returns the result, the operation, the parts that have it, whether a copy is retained, and the object.
func formatDrainedKey(key admin.DrainedKey) string {
	parts, retained := key.Applied, "-"
	switch {
	case key.IsPrefix:
		parts = []string{"prefix"}
	case key.Result == admin.DrainSuperseded:
		parts = key.Superseded
	}
	if key.IsRetained {
		retained = "retained"
	}
	return string(key.Result) + "\t" + string(key.Operation) + "\t" + strings.Join(parts, ",") + "\t" + retained + "\t" + formatObject(key.Bucket, key.Key, key.VersionID) + "\n"
}

// formatObject returns a column for the object, and another for versionID unless that is empty.
func formatObject(bucket, key, versionID string) string {
	return strings.TrimSuffix(quoteIfNeeded(bucket+"/"+key)+"\t"+versionID, "\t")
}
