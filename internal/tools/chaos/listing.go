package chaos

import (
	"context"
	"encoding/xml"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/tools/s3client"
	"github.com/epochstore/epochstore/internal/tools/workload"
	"github.com/epochstore/epochstore/internal/topology"
)

const ruleListing history.Rule = "a listing shows the objects that reads return (P4)"

// checkListings compares each cluster's listing with the keys that the final reads found.
func (l *load) checkListings(ctx context.Context, report *history.Report) error {
	prefix, _, _ := strings.Cut(workload.GetScatteredKeyName(0), "/")
	for _, site := range topology.Clusters {
		var expected []string
		for operation := range l.driver.GetHistory().All() {
			if operation.IsFinal && operation.Cluster == site && operation.Kind == history.Get && operation.Outcome == history.Succeeded {
				expected = append(expected, workload.GetScatteredKeyName(operation.Key))
			}
		}
		slices.Sort(expected)
		var listed []string
		err := l.retryOnEveryNode(ctx, site, func(client *s3client.Client) (err error) {
			listed, err = listKeys(client, prefix)
			return err
		})
		if err != nil {
			return fmt.Errorf("list cluster %s: %w", site, err)
		}
		if !slices.Equal(listed, expected) {
			addViolation(report, ruleListing, "cluster %s lists %d keys that differ from the %d that it serves", site, len(listed), len(expected))
		}
	}
	return nil
}

func listKeys(client *s3client.Client, prefix string) (keys []string, err error) {
	for marker := ""; ; marker = keys[len(keys)-1] {
		var response s3client.Response
		query := "marker=" + s3client.EscapeQueryValue(marker) + "&max-keys=200&prefix=" + prefix
		if err := client.Do(&s3client.Request{Method: http.MethodGet, Bucket: bucketName, Query: query}, &response); err != nil {
			return nil, err
		}
		if err := response.CheckStatus(); err != nil {
			return nil, err
		}
		var page struct {
			IsTruncated bool
			Keys        []string `xml:"Contents>Key"`
		}
		if err := xml.Unmarshal(response.Body, &page); err != nil {
			return nil, err
		}
		if keys = append(keys, page.Keys...); !page.IsTruncated || len(page.Keys) == 0 {
			return keys, nil
		}
	}
}
