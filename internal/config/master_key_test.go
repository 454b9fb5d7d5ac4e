package config

import (
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestInvalidMasterKeysAreRefused(t *testing.T) {
	file := createExample(t)
	otherSites := file.MasterKeys[1:]
	makeVaultKey := func(address, tokenPath string) MasterKey {
		return MasterKey{Site: topology.ClusterA, VaultAddress: address, VaultKey: "key", VaultTokenFile: tokenPath}
	}
	for _, test := range []struct {
		key      MasterKey
		expected string // Empty if the key is valid.
	}{
		{makeVaultKey("https://vault.example.com", "token"), ""},
		{makeVaultKey("http://127.0.0.1:8200", "token"), ""},
		{MasterKey{Site: topology.ClusterA, File: file.DataDirectory + "-keys/master.key"}, ""},
		{MasterKey{Site: topology.ClusterA, File: file.DataDirectory + "/a0/master.key"}, "expected a path outside"},
		{makeVaultKey("https://vault.example.com", file.DataDirectory+"/token"), "expected a path outside"},
		{makeVaultKey("http://vault.example.com", "token"), "vault_address is invalid"},
		{makeVaultKey("https://vault.example.com", ""), "vault_token_file"},
		{MasterKey{Site: topology.ClusterA, File: "master.key", VaultKey: "key"}, "exclude each other"},
		{MasterKey{File: "master.key"}, "site is missing"},
		{otherSites[0], "site a has no [[master_key]]"},
	} {
		file.MasterKeys = append(slices.Clone(otherSites), test.key)
		if err := file.Validate(); (err == nil) != (test.expected == "") || (err != nil && !strings.Contains(err.Error(), test.expected)) {
			t.Errorf("%+v: error = %v, expected %q", test.key, err, test.expected)
		}
	}
}
