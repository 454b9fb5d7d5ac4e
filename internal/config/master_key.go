package config

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"net/url"
	"path/filepath"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/epochstore/epochstore/internal/storage/masterkey"
	"github.com/epochstore/epochstore/internal/topology"
)

const defaultVaultMount = "transit"

var allSites = []topology.Site{topology.ClusterA, topology.ClusterB, topology.Witness}

// MasterKey is a source of the key that protects the disks of one site: a file, or a key of Vault's transit engine.
// A site's first entry encrypts, and its later ones only decrypt.
type MasterKey struct {
	Site topology.Site `toml:"site"`
	File string        `toml:"file,omitempty"`

	VaultAddress   string `toml:"vault_address,omitempty"`
	VaultMount     string `toml:"vault_mount,omitempty"` // Empty selects defaultVaultMount.
	VaultKey       string `toml:"vault_key,omitempty"`
	VaultTokenFile string `toml:"vault_token_file,omitempty"`
	VaultCAFile    string `toml:"vault_ca_file,omitempty"`
}

// GetMasterKey returns the master key of the nodes at site, or nil if the deployment has none.
func (f *File) GetMasterKey(site topology.Site) masterkey.Provider {
	var providers masterkey.Chain
	for _, key := range f.MasterKeys {
		if key.Site == site {
			providers = append(providers, f.newMasterKeyProvider(key))
		}
	}
	if len(providers) == 0 {
		return nil
	}
	return providers
}

// FindMasterKeyFile returns the file that encrypts at site, unless Vault does or nothing.
func (f *File) FindMasterKeyFile(site topology.Site) (keyFile masterkey.File, found bool) {
	if index := slices.IndexFunc(f.MasterKeys, func(key MasterKey) bool { return key.Site == site }); index >= 0 {
		keyFile, found = f.newMasterKeyProvider(f.MasterKeys[index]).(masterkey.File)
	}
	return keyFile, found
}

func (f *File) newMasterKeyProvider(key MasterKey) masterkey.Provider {
	if key.File != "" {
		return masterkey.File{FS: vfs.Default, Path: f.resolvePath(key.File)}
	}
	vault := masterkey.Vault{Address: key.VaultAddress, Mount: cmp.Or(key.VaultMount, defaultVaultMount), KeyName: key.VaultKey, TokenPath: f.resolvePath(key.VaultTokenFile)}
	if key.VaultCAFile != "" {
		vault.AuthorityPath = f.resolvePath(key.VaultCAFile)
	}
	return vault
}

// CreateMasterKeys gives a deployment that has no master key a file for each site, and saves f. It keeps the files that an interrupted call has left.
func (f *File) CreateMasterKeys() error {
	if len(f.MasterKeys) > 0 {
		return fmt.Errorf("%s already has a [[master_key]]", f.Path)
	}
	f.setDefaultMasterKeys()
	if err := f.Validate(); err != nil {
		return err
	}
	if err := f.createMasterKeyFiles(); err != nil {
		return err
	}
	return f.Save()
}

func (f *File) setDefaultMasterKeys() {
	for _, site := range allSites {
		f.MasterKeys = append(f.MasterKeys, MasterKey{Site: site, File: filepath.Join(f.CertificateDirectory, fmt.Sprintf("master-%s.key", site))})
	}
}

func (f *File) createMasterKeyFiles() (err error) {
	for _, site := range allSites {
		if keyFile, found := f.FindMasterKeyFile(site); found {
			err = errors.Join(err, keyFile.Create())
		}
	}
	return err
}

func (f *File) validateMasterKeys() error {
	if len(f.MasterKeys) == 0 && !f.IsCreatedEncrypted {
		return nil
	}
	for index, key := range f.MasterKeys {
		if err := f.validateMasterKey(key); err != nil {
			return fmt.Errorf("[[master_key]] number %d: %w", index+1, err)
		}
	}
	for _, site := range allSites {
		if f.GetMasterKey(site) == nil {
			return fmt.Errorf("site %s has no [[master_key]], which every site of an encrypted deployment needs", site)
		}
	}
	return nil
}

func (f *File) validateMasterKey(key MasterKey) error {
	switch {
	case !slices.Contains(allSites, key.Site):
		return errors.New("site is missing, expected a, b or witness")
	case key.File != "" && key != MasterKey{Site: key.Site, File: key.File}:
		return errors.New("file and the settings of Vault exclude each other")
	case key.File != "":
		return f.checkOutsideDisks("file", key.File)
	case key.VaultAddress == "" || key.VaultKey == "" || key.VaultTokenFile == "":
		return errors.New("expected file, or vault_address with vault_key and vault_token_file")
	case !isVaultAddress(key.VaultAddress):
		return errors.New("vault_address is invalid, expected https://HOST[:PORT], or http:// with a loopback address")
	}
	return f.checkOutsideDisks("vault_token_file", key.VaultTokenFile)
}

// checkOutsideDisks refuses a secret that would leave with the disks that it protects.
func (f *File) checkOutsideDisks(setting, path string) error {
	directories := append([]string{f.DataDirectory}, f.PackDirectories...)
	for _, node := range f.Nodes {
		directories = append(directories, node.PackDirectories...)
	}
	for _, directory := range directories {
		if relative, err := filepath.Rel(f.resolvePath(directory), f.resolvePath(path)); err == nil && filepath.IsLocal(relative) {
			return fmt.Errorf("%s is %s, expected a path outside %s, which holds the data", setting, f.resolvePath(path), f.resolvePath(directory))
		}
	}
	return nil
}

func isVaultAddress(address string) bool {
	parsed, err := url.Parse(address)
	if err != nil || parsed.Host == "" || parsed.User != nil {
		return false
	}
	host, _ := netip.ParseAddr(parsed.Hostname()) // A name gives the zero address.
	return parsed.Scheme == "https" || (parsed.Scheme == "http" && host.IsLoopback())
}
