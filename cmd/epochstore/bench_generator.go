package main

import (
	"net"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/tools/bench"
)

func newBenchGeneratorCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "generator",
		Short: "Generate a share of the load for a benchmark that runs on another machine",
		Long: `Generate a share of the load for "bench failback" or "bench steady" with --generators.

A generator accepts only the operator's certificate, takes only load parameters,
and sends requests only to the deployment in its own configuration file.`,
		Args: cobra.NoArgs,
	}
	loadConfig := addConfigFlag(command)
	address := command.Flags().String("listen", "127.0.0.1:9100", "`host:port` on which to accept the benchmark")
	command.RunE = func(command *cobra.Command, _ []string) error {
		file, err := loadConfig()
		if err != nil {
			return err
		}
		operatorTLS, err := file.LoadTLS(pki.Operator)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		return bench.ServeGenerators(command.Context(), listener, operatorTLS, bench.NewTarget(file, operatorTLS))
	}
	return command
}
