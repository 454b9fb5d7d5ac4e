package bench

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/epochstore/epochstore/internal/tools/s3client"
)

const (
	albumsPerUser  = 10
	maxAlbumCount  = 4_000_000
	maxAlbumSize   = 1000 // One page.
	scanPageSize   = 100
	maxListingRate = 10_000_000
)

var errWrongListing = errors.New("wrong listing")

// ListingShape is a kind of listing of an Archive.
type ListingShape string

// The shapes.
const (
	ShapeAlbum     ListingShape = "album"     // The objects of one album.
	ShapeEmpty     ListingShape = "empty"     // An album that does not exist.
	ShapeDelimiter ListingShape = "delimiter" // The albums of one user, as common prefixes.
	ShapeScan      ListingShape = "scan"      // A page of scanPageSize objects from anywhere in the archive.
)

// ListingShapes lists the shapes.
var ListingShapes = []ListingShape{ShapeAlbum, ShapeEmpty, ShapeDelimiter, ShapeScan}

// Archive describes objects named albums/USER/ALBUM/PHOTO.jpg, which are numbered in key order.
type Archive struct {
	AlbumCount int `json:"albums"`
	AlbumSize  int `json:"album_size"`
}

func (a Archive) validate() error {
	return errors.Join(checkRange("the album count", a.AlbumCount, 1, maxAlbumCount), checkRange("the album size", a.AlbumSize, 1, maxAlbumSize))
}

func (a Archive) countObjects() int { return a.AlbumCount * a.AlbumSize }

func formatUserPrefix(album int) string { return fmt.Sprintf("albums/%07d/", album/albumsPerUser) }

func formatAlbumPrefix(album int) string {
	return fmt.Sprintf("%s%02d/", formatUserPrefix(album), album%albumsPerUser)
}

func (a Archive) formatKey(number int) string {
	return fmt.Sprintf("%s%04d.jpg", formatAlbumPrefix(number/a.AlbumSize), number%a.AlbumSize)
}

// plannedListing is a request and the names that its response must have.
type plannedListing struct {
	query    string
	startTag string // Precedes each name.
	expected []string
}

func (a Archive) planListing(shape ListingShape, album int) plannedListing {
	planned := plannedListing{startTag: "<Contents><Key>"}
	prefix, first, keyCount := formatAlbumPrefix(album), album*a.AlbumSize, 0
	switch shape {
	case ShapeAlbum:
		keyCount = a.AlbumSize
	case ShapeEmpty:
		prefix = formatUserPrefix(album) + "absent/"
	case ShapeDelimiter:
		prefix, planned.startTag = formatUserPrefix(album), "<CommonPrefixes><Prefix>"
		firstAlbum := album - album%albumsPerUser
		for index := range min(albumsPerUser, a.AlbumCount-firstAlbum) {
			planned.expected = append(planned.expected, formatAlbumPrefix(firstAlbum+index))
		}
	case ShapeScan:
		keyCount = min(scanPageSize, a.countObjects()-first)
	}
	for index := range keyCount {
		planned.expected = append(planned.expected, a.formatKey(first+index))
	}
	if planned.query = "delimiter=%2F&list-type=2&prefix="; shape == ShapeScan {
		planned.query = fmt.Sprintf("list-type=2&max-keys=%d&prefix=albums%%2F&start-after=", scanPageSize)
	}
	planned.query += s3client.EscapeQueryValue(prefix)
	return planned
}

// checkResponse returns errWrongListing unless body has exactly the expected names, in order.
func (p *plannedListing) checkResponse(body []byte) error {
	startTag := []byte(p.startTag)
	for index, expected := range p.expected {
		_, body, _ = bytes.Cut(body, startTag)
		if actual, _, _ := bytes.Cut(body, []byte("<")); string(actual) != expected {
			return fmt.Errorf("%w: entry %d of ?%s is %q, expected %q", errWrongListing, index, p.query, actual, expected)
		}
	}
	if bytes.Contains(body, startTag) {
		return fmt.Errorf("%w: ?%s has more than the expected %d entries", errWrongListing, p.query, len(p.expected))
	}
	return nil
}
