//go:build interop

package scenario

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/network/pki"
)

func TestGeneratedDeploymentHidesAutomaticFailoverFromBoto3(t *testing.T) {
	n := newInstallation(t)
	n.runInit(fmt.Sprint("--domain localhost --pack-dir disks/1 --access-log-dir logs --load-balancer-address 127.0.0.1:", n.sparePort))
	if warnings := n.runLine(`cd "$D"; mkdir units
		for name in epochstore@ epochstore-witness@; do
			sed "s|/usr/local/bin/epochstore|$(command -v epochstore)|" operator/$name.service >units/$name.service
			systemd-analyze verify units/${name}a0.service
		done
		for node in a? b?; do mkdir -p $node/disks/1; done`); strings.Contains(warnings, "epochstore") {
		t.Errorf("systemd-analyze reports:\n%s", warnings)
	}
	n.startNodes()

	// The added host cannot be resolved, and causes no DNS query, because its label exceeds 63 bytes.
	n.runLine(`cd "$D"; export EPOCHSTORE_CONFIG=operator/epochstore.toml
		echo "b ` + strings.Repeat("x", 64) + `.invalid" >new-hosts
		epochstore node create --hosts new-hosts
		epochstore generate
		grep 'server b3' operator/haproxy.cfg
		mkdir -p haproxy/certificates
		grep -vE '^ *(user|group) ' operator/haproxy.cfg >haproxy/haproxy.cfg
		cp operator/haproxy.cfg.lua haproxy
		cd operator/certificates; cp ca.crt s3.crt s3.key ../../haproxy/certificates`)
	n.startLine(`exec haproxy -db -f "$D/haproxy/haproxy.cfg"`, "could not resolve")
	endpoint := fmt.Sprint("https://localhost:", n.sparePort)
	for _, endpoint := range append(n.file.GetEndpoints(clusterA), endpoint) {
		n.waitUntilHealthy(endpoint, "primary")
	}

	line := "exec python3 testdata/write_through_failover.py"
	for id, process := range n.processes {
		if id.GetSite() == clusterA {
			line += fmt.Sprint(" ", process.Process.Pid)
		}
	}
	client := n.newCommand(line)
	client.Env = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + n.directory, "AWS_EC2_METADATA_DISABLED=true", "AWS_ENDPOINT_URL=" + endpoint,
		"AWS_ACCESS_KEY_ID=" + n.file.Root.AccessKey, "AWS_SECRET_ACCESS_KEY=" + n.file.Root.SecretKey,
		"AWS_CA_BUNDLE=" + pki.GetAuthorityPath(n.file.GetCertificateDirectory()),
	}
	client.Stdout, client.Stderr = t.Output(), t.Output()
	n.requireNoError(client.Run())
}
