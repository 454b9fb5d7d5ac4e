package admin

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/importer"
	"github.com/epochstore/epochstore/internal/network/transport"
)

// importCallTimeout covers the retries of the source, and the import of a page of missing keys.
const importCallTimeout = 10 * time.Minute

const (
	// failingImportTimeout is the time without progress after which an import that reports an error is a problem.
	failingImportTimeout = 10 * time.Second
	// idleImportTimeout is that for an import without an error, which may be copying one large object.
	idleImportTimeout = time.Hour
)

func (d *diagnoser) checkImports() {
	if d.status.IsViewOutdated {
		return
	}
	var sentences []string
	for _, status := range d.status.Imports {
		idleTime, hasError := d.status.TakenAt.Sub(status.AdvancedAt), status.LastError != ""
		if status.Phase != importer.PhaseComplete && (idleTime >= idleImportTimeout || (hasError && idleTime >= failingImportTimeout)) {
			sentences = append(sentences, fmt.Sprintf("The import into bucket %s has been at %d keys for %s%s.",
				status.Bucket, status.KeyCount, FormatSeconds(idleTime.Seconds()), formatIf(hasError, ": %s", status.LastError)))
		}
	}
	if len(sentences) > 0 {
		d.addProblem(problem.ImportStalled, 0, "%s", strings.Join(sentences, " "))
	}
}

// callImporter calls a node of the primary once.
func callImporter[Output any](ctx context.Context, c *Client, taken *snapshot, method transport.Method, input any) (output Output, err error) {
	nodes := taken.listPrimaryNodes()
	if len(nodes) == 0 {
		return output, errors.New("no reachable node accepts writes")
	}
	ctx, cancel := context.WithTimeout(ctx, importCallTimeout)
	defer cancel()
	return transport.CallJSON[Output](ctx, c.transport, nodes[0], transport.LaneBulk, method, input)
}

// OpenImport opens an import, or replaces the credentials of an open one.
func (c *Client) OpenImport(ctx context.Context, request importer.OpenRequest) error {
	taken, err := c.takeSnapshot(ctx)
	if err == nil {
		_, err = callImporter[struct{}](ctx, c, taken, importer.MethodOpen, request)
	}
	return err
}

// ListImports returns the status of each open import.
func (c *Client) ListImports(ctx context.Context) ([]importer.Status, error) {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return nil, err
	}
	return taken.deployment.Imports, nil
}

// ReadImportReport passes the report of each key of the source after request.StartAfter to visit, in order.
func (c *Client) ReadImportReport(ctx context.Context, request importer.ReportRequest, visit func(*importer.KeyReport) error) error {
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	for {
		page, err := callImporter[importer.ReportPage](ctx, c, taken, importer.MethodReport, request)
		if err != nil || len(page.Keys) == 0 {
			return err
		}
		for index := range page.Keys {
			if err := visit(&page.Keys[index]); err != nil {
				return err
			}
			request.StartAfter = page.Keys[index].Key
		}
	}
}
