// Package docs_test checks the repository's Markdown files.
package docs_test

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

var (
	codeBlockPattern = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	codeSpanPattern  = regexp.MustCompile("`[^`\n]*`")
	headingPattern   = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	linkPattern      = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	// GitHub omits these characters from the anchor of a heading.
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// readPages returns the text of each Markdown file, without its code blocks, by path.
func readPages(files fs.FS) (map[string]string, error) {
	pages := map[string]string{}
	err := fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && (name == "dist" || (name != "." && strings.HasPrefix(entry.Name(), "."))):
			return fs.SkipDir
		case path.Ext(name) != ".md":
			return nil
		}
		content, err := fs.ReadFile(files, name)
		pages[name] = codeBlockPattern.ReplaceAllString(string(content), "")
		return err
	})
	return pages, err
}

func listAnchors(page string) (anchors []string) {
	useCounts := map[string]int{}
	for _, match := range headingPattern.FindAllStringSubmatch(page, -1) {
		heading := strings.ToLower(linkPattern.ReplaceAllString(match[1], ""))
		anchor := strings.ReplaceAll(punctuationPattern.ReplaceAllString(heading, ""), " ", "-")
		if useCounts[anchor]++; useCounts[anchor] > 1 {
			anchor = fmt.Sprintf("%s-%d", anchor, useCounts[anchor]-1)
		}
		anchors = append(anchors, anchor)
	}
	return anchors
}

// findBrokenLinks returns "PAGE: LINK", sorted, for each relative link whose file or anchor does not exist.
func findBrokenLinks(files fs.FS) (brokenLinks []string, err error) {
	pages, err := readPages(files)
	if err != nil {
		return nil, err
	}
	for name, page := range pages {
		for _, match := range linkPattern.FindAllStringSubmatch(codeSpanPattern.ReplaceAllString(page, ""), -1) {
			link := match[1]
			if strings.Contains(link, "://") {
				continue
			}
			target := name
			file, anchor, hasAnchor := strings.Cut(link, "#")
			if file != "" {
				target = path.Join(path.Dir(name), file)
			}
			if _, err := fs.Stat(files, target); err != nil || (hasAnchor && !slices.Contains(listAnchors(pages[target]), anchor)) {
				brokenLinks = append(brokenLinks, name+": "+link)
			}
		}
	}
	slices.Sort(brokenLinks)
	return brokenLinks, nil
}

func TestEveryLinkResolves(t *testing.T) {
	brokenLinks, err := findBrokenLinks(os.DirFS("../.."))
	require.NoError(t, err)
	for _, link := range brokenLinks {
		t.Errorf("%s names a file or a heading that does not exist", link)
	}
}

func TestMissingFileAndHeadingAreReported(t *testing.T) {
	brokenLinks, err := findBrokenLinks(fstest.MapFS{
		"README.md": {Data: []byte("[1](docs/a.md#fields-of-status---json) [2](docs/a.md#comment) [3](docs/b.md) `[4](code)`")},
		"docs/a.md": {Data: []byte("## Fields of `status --json`\n```sh\n# comment\n```\n[5](../README.md) [6](#absent)")},
	})
	require.NoError(t, err)
	expected := []string{"README.md: docs/a.md#comment", "README.md: docs/b.md", "docs/a.md: #absent"}
	if !slices.Equal(brokenLinks, expected) {
		t.Errorf("the broken links are %q, expected %q", brokenLinks, expected)
	}
}
