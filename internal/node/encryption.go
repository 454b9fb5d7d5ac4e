package node

import (
	"context"
	"errors"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/maintenance/encryption"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/storage/encryptedfs"
)

func (n *Node) startEncryption() error {
	if n.options.MasterKey == nil {
		return nil
	}
	n.encryption = encryption.Start(encryption.Options{
		Directory:     n.data,
		MasterKey:     n.options.MasterKey,
		OutdatedFiles: n.data.outdatedAtOpen,
		MayEncrypt:    func() bool { return n.getClusterVersion() >= release.VersionSettledKeys },
		RewriteFiles:  n.rewriteOutdatedFiles,
		Logger:        n.options.Logger,
	})
	n.stopLater(n.encryption.Close)
	return nil
}

// rewriteOutdatedFiles leaves quarantined files, which are deleted once every replica has recovered.
func (n *Node) rewriteOutdatedFiles(ctx context.Context, outdated []encryptedfs.OutdatedFile) error {
	err := n.control.RewriteOutdatedFiles()
	replicaPath := n.files.PathJoin(n.directory, replicaDirectory)
	if slices.ContainsFunc(outdated, func(file encryptedfs.OutdatedFile) bool { return strings.HasPrefix(file.Path, replicaPath) }) {
		err = errors.Join(err, n.erasure.RewriteFiles(ctx))
	}
	return err
}
