package main

import (
	"reflect"
	"testing"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/operator"
)

func TestWriteOffFlagTakesOptionalKinds(t *testing.T) {
	for argument, expected := range map[string]*writeOffFlag{
		"--write-off":                 {isEnabled: true},
		"--write-off=false":           {},
		"--write-off=bodies":          {true, []operator.LossKind{operator.LossOfBodies}},
		"--write-off=replicas,bodies": {true, []operator.LossKind{operator.LossOfReplicas, operator.LossOfBodies}},
		"--write-off=replicas,all":    nil,
		"--write-off=":                nil,
	} {
		command := &cobra.Command{}
		actual := addWriteOffFlag(command)
		if err := command.ParseFlags([]string{argument, "a"}); (err != nil) != (expected == nil) || (err == nil && !reflect.DeepEqual(actual, expected)) {
			t.Errorf("%s gave %+v and error %v, expected %+v", argument, actual, err, expected)
		}
	}
}
