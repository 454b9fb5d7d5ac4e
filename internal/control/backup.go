package control

import (
	"compress/gzip"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
)

const (
	backupFormatVersion = 1
	// maxBackupSize exceeds the encoding of a catalog at all its limits.
	maxBackupSize = 2 << 30
)

// backup is the content of a backup file: JSON in gzip, whose checksum covers it.
type backup struct {
	FormatVersion int         `json:"format_version"`
	DeploymentID  string      `json:"deployment_id"`
	Page          CatalogPage `json:"page"`
}

// WriteBackup writes c with its Catalog. Secret keys stay encrypted.
func (c *Configuration) WriteBackup(output io.Writer, deploymentID string) error {
	compressor := gzip.NewWriter(output)
	return errors.Join(json.NewEncoder(compressor).Encode(backup{backupFormatVersion, deploymentID, c.ReadCatalogPage(CatalogCursor{}, math.MaxInt)}), compressor.Close())
}

// ReadBackup returns the Configuration that WriteBackup wrote for deploymentID.
func ReadBackup(input io.Reader, deploymentID string) (*Configuration, error) {
	decompressor, err := gzip.NewReader(input)
	if err != nil {
		return nil, err
	}
	encoded, err := io.ReadAll(io.LimitReader(decompressor, maxBackupSize))
	if err != nil {
		return nil, err
	}
	return decodeBackup(encoded, deploymentID)
}

func decodeBackup(encoded []byte, deploymentID string) (*Configuration, error) {
	var decoded backup
	if err := json.Unmarshal(encoded, &decoded); err != nil {
		return nil, err
	}
	switch page := decoded.Page; {
	case decoded.FormatVersion != backupFormatVersion:
		return nil, fmt.Errorf("its format_version is %d, expected %d", decoded.FormatVersion, backupFormatVersion)
	case decoded.DeploymentID != deploymentID:
		return nil, fmt.Errorf("it belongs to deployment %q, but deployment_id is %q", decoded.DeploymentID, deploymentID)
	case !page.IsRestart || page.Configuration == nil || slices.Contains(page.Rows, nil):
		return nil, errors.New("it holds no complete catalog")
	}
	if err := decoded.Page.Configuration.CheckFormat(); err != nil {
		return nil, err
	}
	return new(CatalogTransfer).AddPage(decoded.Page)
}
