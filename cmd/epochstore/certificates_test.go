package main

import (
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"testing/synctest"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/tools/require"
)

func TestExpiredCertificatesAreRenewedWithoutTheControlGroup(t *testing.T) {
	runCommand := func(arguments ...string) error {
		root := newRootCommand()
		root.SetOut(io.Discard)
		root.SetArgs(arguments)
		return root.Execute()
	}
	hostsPath, directory := filepath.Join(t.TempDir(), "hosts.txt"), t.TempDir()
	var hosts []byte
	for index, site := range []string{"a", "a", "a", "b", "b", "b", "witness"} {
		hosts = fmt.Appendf(hosts, "%s 127.0.0.1:%d rack%d\n", site, 19970+3*index, index)
	}
	require.NoError(t, os.WriteFile(hostsPath, hosts, 0o600))
	synctest.Test(t, func(t *testing.T) { // Its clock starts in the year 2000.
		require.NoError(t, runCommand("init", "--hosts", hostsPath, "--dir", directory))
	})
	file := require.Value(config.Load(filepath.Join(directory, config.FileName)))
	require.NoError(t, runCommand("certificates", "renew", "--config", file.Path))
	require.Value(pki.LoadMutualTLS(file.GetCertificateDirectory(), "a0"))
}
