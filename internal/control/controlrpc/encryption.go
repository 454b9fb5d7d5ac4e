package controlrpc

import (
	"errors"

	"github.com/epochstore/epochstore/internal/control"
)

// checkMasterKey keeps a node that would write plaintext out of an encrypted deployment.
func (c *Client) checkMasterKey(configuration *control.Configuration) error {
	if configuration.IsEncrypted && c.options.HasNoPlaintext == nil {
		return errors.New("the deployment is encrypted, but the node's configuration file has no [[master_key]]")
	}
	return nil
}

// RewriteOutdatedFiles is control.ConfigurationStore.RewriteOutdatedFiles, and includes the audit outbox. It does not wait for free space.
func (c *Client) RewriteOutdatedFiles() error {
	defer c.lockAdoption()()
	defer c.outbox.acquireLock()()
	return control.NewConfigurationStore(c.options.FS, c.options.Directory).RewriteOutdatedFiles()
}
