package main

import (
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/tools/s3bench"
	"github.com/epochstore/epochstore/internal/tools/s3client"
)

func newBenchS3Command() *cobra.Command {
	command := &cobra.Command{
		Use:   "s3",
		Short: "Time S3 operations at several object sizes on any S3 endpoint",
		Long: `Time S3 operations at several object sizes with closed-loop clients, in a new
bucket that is deleted afterwards. Every body that is read is compared with the
one that was written.

The credentials come from AWS_ACCESS_KEY_ID, AWS_SECRET_ACCESS_KEY and AWS_REGION.`,
		Args: cobra.NoArgs,
	}
	var options s3bench.Options
	flags := command.Flags()
	asJSON := flags.Bool("json", false, "print JSON")
	flags.StringSliceVar(&options.Endpoints, "endpoints", nil, "`URLs` over which the clients spread")
	flags.StringSliceVar(&options.Operations, "operations", s3bench.ListOperations(), "operations to time; put always runs")
	sizes := flags.StringSlice("sizes", []string{"1KiB", "128KiB", "1MiB", "1GiB"}, "object sizes")
	maxBytes := flags.String("max-bytes", "2GiB", "most `bytes` that one operation stores at one size, but at least one object")
	flags.BoolVar(&options.IsVersioned, "versioned", false, "enable versioning of the bucket")
	flags.IntVar(&options.Concurrency, "concurrency", 256, "number of clients")
	flags.DurationVar(&options.Duration, "duration", 5*time.Second, "longest time in which one operation starts requests at one size")
	_ = command.MarkFlagRequired("endpoints") // It fails only for an unknown flag.
	command.RunE = func(command *cobra.Command, _ []string) (err error) {
		options.Credentials = s3client.Credentials{
			AccessKeyID: os.Getenv("AWS_ACCESS_KEY_ID"), SecretAccessKey: os.Getenv("AWS_SECRET_ACCESS_KEY"), Region: os.Getenv("AWS_REGION"),
		}
		if options.Credentials.AccessKeyID == "" || options.Credentials.SecretAccessKey == "" {
			return errors.New("AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY must be set")
		}
		if options.MaxByteCount, err = parseByteCount("--max-bytes", *maxBytes); err != nil {
			return err
		}
		options.Sizes = make([]int64, len(*sizes))
		for index, text := range *sizes {
			if options.Sizes[index], err = parseByteCount("--sizes", text); err != nil {
				return err
			}
		}
		results, err := s3bench.Run(command.Context(), options, command.ErrOrStderr())
		if len(results) > 0 {
			err = errors.Join(err, printReport(command.OutOrStdout(), results, *asJSON, s3bench.FormatResults))
		}
		return err
	}
	return command
}

func parseByteCount(flagName, text string) (int64, error) {
	count, err := humanize.ParseBytes(text)
	if err != nil || int64(count) < 0 {
		return 0, fmt.Errorf("%s is %q, expected a number of bytes such as 128KiB or 100MB", flagName, text)
	}
	return int64(count), nil
}
