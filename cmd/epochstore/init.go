package main

import (
	"errors"
	"fmt"
	"path/filepath"

	"github.com/spf13/cobra"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/deploy"
)

func newInitCommand() *cobra.Command {
	var options config.CreateOptions
	var hostsPath string
	command := &cobra.Command{
		Use:   "init --hosts FILE --dir DIRECTORY",
		Short: "Generate the configuration, credentials and certificates of a deployment",
		Long: `Generate the configuration, credentials and certificates of a deployment,
with its HAProxy configuration and systemd units.

Each line of the host list is SITE HOST[:PORT] [FAILURE_DOMAIN] [listen=HOST[:PORT]], where SITE is
a, b or witness, and listen is the local address if it differs from the one that others dial.
A node serves S3 on PORT (default 9000), its peers on PORT+1 and the console on PORT+2.
Each cluster needs three failure domains; by default each host is its own.`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) (err error) {
			if hostsPath == "" || options.Directory == "" {
				return errors.New("--hosts and --dir are required")
			}
			if options.Nodes, err = config.LoadHosts(hostsPath); err != nil {
				return err
			}
			file, err := config.Create(options)
			if err != nil {
				return err
			}
			directory := filepath.Dir(file.Path)
			if err := deploy.WriteFiles(file, directory); err != nil {
				return fmt.Errorf("%w; correct %s and run epochstore generate", err, file.Path)
			}
			for _, node := range file.Nodes {
				fmt.Fprintf(command.OutOrStdout(), "%-9s %s in %s\n", node.Name, node.PeerAddress, node.FailureDomain)
			}
			if !options.NoEncryption {
				command.Printf("Back up master-*.key in %s: without them the disks cannot be read.\n", file.GetCertificateDirectory())
			}
			command.Printf("Wrote the deployment to %s.\ndocs/deployment.md lists the files that each host needs. Once the nodes run, start it with:\n  epochstore bootstrap --config %s\n", directory, file.Path)
			return nil
		},
	}
	flags := command.Flags()
	flags.StringVar(&hostsPath, "hosts", "", "host list `file`")
	flags.StringVar(&options.Directory, "dir", "", "output `directory`")
	flags.IntVar(&options.ShardCount, "shards", 0, "shard count, which cannot change later (default: twice the nodes of a cluster)")
	flags.StringVar(&options.DataDirectory, "data-dir", "", "data `directory` on the nodes (default /var/lib/epochstore)")
	flags.StringArrayVar(&options.PackDirectories, "pack-dir", nil, "mount `point` of a pack disk on the nodes; repeat it for each disk (default: packs stay in the data directory)")
	flags.StringVar(&options.Region, "region", "", "S3 region (default us-east-1)")
	flags.StringVar(&options.Domain, "domain", "", "DNS name of the load balancer, for virtual-host addressing and HTTPS")
	flags.BoolVar(&options.HTTPS, "https", true, "serve S3 over HTTPS, with a certificate from the deployment's authority")
	flags.BoolVar(&options.NoEncryption, "no-encryption", false, noEncryptionUsage)
	flags.StringVar(&options.LoadBalancerAddress, "load-balancer-address", "", "`address` on which HAProxy listens (default :443, or :80 with --https=false)")
	flags.StringVar(&options.AccessLogDirectory, "access-log-dir", "", "`directory` on the nodes for a log of every S3 request (default none)")
	return command
}
