package main

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/operator"
)

// writeOffFlag is the value of --write-off for rebuild and shard restore: a Boolean, or a list of the kinds of loss.
type writeOffFlag struct {
	isEnabled bool
	kinds     []operator.LossKind
}

func addWriteOffFlag(command *cobra.Command) *writeOffFlag {
	value := &writeOffFlag{}
	command.Flags().VarPF(value, "write-off", "", "give up, for good, the one kind of loss that applies: the unshipped writes and the retained and held copies of the discarded replicas, "+
		"or the bodies that the other cluster cannot read; --write-off=replicas,bodies gives up both").NoOptDefVal = "true"
	return value
}

func (f *writeOffFlag) Set(text string) error {
	if isEnabled, err := strconv.ParseBool(text); err == nil {
		*f = writeOffFlag{isEnabled: isEnabled}
		return nil
	}
	for name := range strings.SplitSeq(text, ",") {
		kind := operator.LossKind(name)
		if kind != operator.LossOfReplicas && kind != operator.LossOfBodies {
			return fmt.Errorf("%q is not a kind of loss, expected %q or %q", name, operator.LossOfReplicas, operator.LossOfBodies)
		}
		f.isEnabled, f.kinds = true, append(f.kinds, kind)
	}
	return nil
}

func (f *writeOffFlag) String() string { return strconv.FormatBool(f.isEnabled) }

// Type makes the help show the flag without a value, which is optional.
func (*writeOffFlag) Type() string { return "bool" }
