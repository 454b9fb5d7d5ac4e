package s3bench

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"

	"golang.org/x/sync/errgroup"

	"github.com/epochstore/epochstore/internal/tools/s3client"
)

func (c *client) enableVersioning() error {
	const document = `<VersioningConfiguration xmlns="http://s3.amazonaws.com/doc/2006-03-01/"><Status>Enabled</Status></VersioningConfiguration>`
	return c.send(&s3client.Request{Method: http.MethodPut, Query: "versioning=", Body: []byte(document)})
}

type listedVersion struct {
	Key       string
	VersionID string `xml:"VersionId"`
}

// deleteVersions deletes every version and delete marker of the clients' bucket.
func deleteVersions(ctx context.Context, clients []*client) error {
	var previous listedVersion
	for ctx.Err() == nil {
		var page struct{ Version, DeleteMarker []listedVersion }
		if err := clients[0].send(&s3client.Request{Method: http.MethodGet, Query: "versions="}); err != nil {
			return err
		}
		if err := xml.Unmarshal(clients[0].response.Body, &page); err != nil {
			return err
		}
		versions := slices.Concat(page.Version, page.DeleteMarker)
		if len(versions) == 0 {
			return nil
		}
		if versions[0] == previous {
			return fmt.Errorf("version %s of key %q is still listed after its deletion", previous.VersionID, previous.Key)
		}
		previous = versions[0]
		var deletions errgroup.Group
		for first, c := range clients {
			deletions.Go(func() (err error) {
				for index := first; index < len(versions) && err == nil; index += len(clients) {
					query := "versionId=" + s3client.EscapeQueryValue(versions[index].VersionID)
					err = c.send(&s3client.Request{Method: http.MethodDelete, Key: versions[index].Key, Query: query})
				}
				return err
			})
		}
		if err := deletions.Wait(); err != nil {
			return err
		}
	}
	return ctx.Err()
}
