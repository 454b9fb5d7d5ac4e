package protocol

import (
	"fmt"
	"net/url"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/topology"
)

func checkUnusualKeys(c client) {
	keys := []string{
		"a#b", "100%", "%41", "a+b", "a b", "why?acl", "a:b", "a//b", "a/b", "/a", "a/../b", "b", "..", ".", "./a", "a/", "a", " a ",
		"été", "e\u0301te\u0301", "写真/🌄", `<&>"'`, `a\b`, "a;b=c,d", "\t\r\n", "\x00", "\x7f", strings.Repeat("é", 512),
	}
	for _, key := range keys {
		c.putObject(key, "content of "+key)
	}
	c.cluster.WaitUntilDrained()
	slices.Sort(keys)
	for _, cluster := range topology.Clusters {
		reader := c.withNode(cluster, 2)
		listed := reader.send("GET", "?list-type=2&encoding-type=url", "").listTexts("Key")
		for index := range listed {
			listed[index], _ = url.QueryUnescape(listed[index]) // The comparison reveals an error.
		}
		if !slices.Equal(listed, keys) {
			c.t.Fatalf("cluster %s lists %q, expected %q", cluster, listed, keys)
		}
		for _, key := range keys {
			reader.expectObject(key, "content of "+key)
		}
	}
}

func checkListing(c client) {
	for _, key := range []string{"a", "b/1", "b/2", "b/3/x", "b0", "c/1", "d", "deleted/1"} {
		c.putObject(key, "")
	}
	c.send("DELETE", "deleted/1", "").expectStatus(204)
	for _, version := range []struct{ query, markerParameter, markerElement string }{
		{"", "marker", "NextMarker"},
		{"&list-type=2", "continuation-token", "NextContinuationToken"},
		{"&versions", "key-marker", "NextKeyMarker"},
	} {
		for query, expected := range map[string][]string{
			"prefix=":                  {"a", "b/1", "b/2", "b/3/x", "b0", "c/1", "d"},
			"delimiter=%2F":            {"a", "b/", "b0", "c/", "d"},
			"delimiter=%2F&prefix=b/":  {"b/1", "b/2", "b/3/"},
			"delimiter=%2F3&prefix=b":  {"b/1", "b/2", "b/3", "b0"},
			"delimiter=%2F&prefix=non": nil,
		} {
			for _, pageSize := range []int{1, 2, 1000} {
				var listed []string
				for marker, isTruncated := "", true; isTruncated; {
					page := c.send("GET", fmt.Sprintf("?%s%s&max-keys=%d&%s=%s", query, version.query, pageSize, version.markerParameter, url.QueryEscape(marker)), "").expectStatus(200)
					names := slices.Concat(page.listTexts("Key"), page.listTexts("Prefix")[1:])
					if len(names) > pageSize {
						c.t.Fatalf("%s returned %d entries", page.request, len(names))
					}
					listed = append(listed, slices.Sorted(slices.Values(names))...)
					marker, isTruncated = page.getText(version.markerElement), page.getText("IsTruncated") == "true"
				}
				if !slices.Equal(listed, expected) {
					c.t.Errorf("%s%s in pages of %d lists %q, expected %q", query, version.query, pageSize, listed, expected)
				}
			}
		}
	}
	c.send("GET", "?list-type=2&start-after=b0", "").expectTexts("Key", "c/1", "d").expectTexts("KeyCount", "2")
	c.send("GET", "?max-keys=0", "").expectTexts("Key").expectTexts("IsTruncated", "false")
	c.send("GET", "?max-keys=-1", "").expectError(400, "InvalidArgument")
}
