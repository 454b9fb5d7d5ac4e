package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/shard"
)

// An imported key is never imported again, so the order of its versions is established before anything of it is stored.

// currentState is what HeadObject shows of a key. It is zero if the source does not implement or allow that request.
type currentState struct {
	isAbsent bool
	version  *sourceVersion // Its date has whole seconds.
}

func (s *source) readCurrentState(ctx context.Context, name string) (currentState, error) {
	response, err := s.sendRequest(ctx, http.MethodHead, name, nil)
	if errors.Is(err, errUnsupported) || isNotImplemented(err) {
		return currentState{isAbsent: getRefusalStatus(err) == http.StatusNotFound}, nil
	} else if err != nil {
		return currentState{}, err
	}
	defer response.Body.Close()
	etag := parseETag(response.Header)
	date, err := http.ParseTime(response.Header.Get("Last-Modified"))
	if etag == "" || strings.HasSuffix(etag, "-0") || err != nil { // SeaweedFS describes a directory so.
		return currentState{}, nil //nolint:nilerr // The response shows no object.
	}
	id := cmp.Or(response.Header.Get("X-Amz-Version-Id"), nullVersionID)
	return currentState{version: &sourceVersion{ID: id, ETag: etag, Size: response.ContentLength, ModifiedAt: date.UnixMilli()}}, nil
}

func parseETag(headers http.Header) string {
	return strings.Trim(strings.TrimPrefix(headers.Get("ETag"), "W/"), `"`)
}

// readOmittedETags asks for each ETag that the listing of key lacks, as that of SeaweedFS 4.09 does for null versions.
func (s *source) readOmittedETags(ctx context.Context, key *sourceKey) error {
	for index := range key.Versions {
		if version := &key.Versions[index]; version.ETag == "" && !version.IsDeleteMarker {
			response, err := s.sendRequest(ctx, http.MethodHead, key.Name, url.Values{"versionId": {version.ID}})
			if err != nil {
				return fmt.Errorf("version %s is listed without an ETag: %w", version.ID, err)
			}
			version.ETag = parseETag(response.Header)
			_ = response.Body.Close() // It is empty.
		}
	}
	return nil
}

// checkCurrentVersion fails if a read of key in the source contradicts the first of its versions.
func (s *source) checkCurrentVersion(ctx context.Context, key *sourceKey) error {
	current, err := s.readCurrentState(ctx, key.Name)
	switch listed, served := &key.Versions[0], current.version; {
	case current.isAbsent && !listed.IsDeleteMarker:
		return fmt.Errorf("%w: it lists version %s as current, but answers a read with 404", errSourceInconsistent, listed.ID)
	case served != nil && (listed.IsDeleteMarker || (served.ETag != listed.ETag && served.ID != listed.ID)):
		return fmt.Errorf("%w: it lists version %s as current, but serves version %s", errSourceInconsistent, listed.ID, served.ID)
	}
	return err
}

// resolveHistory finds the versions of key if it has none, and orders them. It leaves none if the source lacks the key.
func (s *source) resolveHistory(ctx context.Context, key *sourceKey) error {
	if len(key.Versions) == 0 {
		found, err := s.findKey(ctx, key.Name)
		if err != nil {
			return err
		} else if found.IsUnlisted && found.Versions[0].ID != nullVersionID {
			return fmt.Errorf("%w: it serves the key, but does not list its versions", errSourceInconsistent)
		}
		*key = found
	}
	if err := s.readOmittedETags(ctx, key); err != nil {
		return err
	}
	return s.orderVersions(ctx, key)
}

// orderVersions puts the versions of key in order, newest first, and checks that order against IsLatest.
func (s *source) orderVersions(ctx context.Context, key *sourceKey) (err error) {
	versions := key.Versions
	if len(versions) == 0 || len(versions) > shard.MaxImportedVersionCount {
		return nil
	}
	isSeen := make(map[string]bool, len(versions))
	for _, version := range versions {
		if isSeen[version.ID] {
			return fmt.Errorf("%w: it lists version %s twice", errSourceInconsistent, version.ID)
		}
		isSeen[version.ID] = true
	}
	if versions[0].IsNoncurrent || !s.isEpochstore.Load() {
		if versions, err = s.restoreOrder(ctx, key); err != nil {
			return err
		}
	}
	if versions[0].IsNoncurrent {
		return fmt.Errorf("%w: its newest version %s does not have IsLatest", errSourceInconsistent, versions[0].ID)
	}
	key.Versions, key.MayBeGrouped = versions, false
	return nil
}

// restoreOrder returns the versions of key, newest first. It departs from the listed order only if IsLatest contradicts that, or the page may be grouped.
func (s *source) restoreOrder(ctx context.Context, key *sourceKey) ([]sourceVersion, error) {
	var uploads, markers []sourceVersion
	for _, version := range key.Versions {
		if version.IsDeleteMarker {
			markers = append(markers, version)
		} else {
			uploads = append(uploads, version)
		}
	}
	if !key.Versions[0].IsNoncurrent && (!key.MayBeGrouped || len(uploads) == 0 || len(markers) == 0) {
		return key.Versions, nil
	}
	for _, versions := range [...][]sourceVersion{uploads, markers} {
		if len(versions) > 1 && versions[0].ModifiedAt < versions[len(versions)-1].ModifiedAt && slices.IsSortedFunc(versions, compareDates) && versions[0].IsNoncurrent {
			slices.Reverse(versions) // The source lists the oldest first.
		}
	}
	ordered := make([]sourceVersion, 0, len(key.Versions))
	for len(uploads) > 0 && len(markers) > 0 {
		order := compareDates(markers[0], uploads[0])
		if len(ordered) == 0 && markers[0].IsNoncurrent != uploads[0].IsNoncurrent {
			if order = 1; markers[0].IsNoncurrent {
				order = -1
			}
		} else if order == 0 {
			next, err := s.readNextVersionID(ctx, key.Name, ordered)
			if order = slices.Index([]string{uploads[0].ID, markers[0].ID}, next); err != nil {
				return nil, err
			} else if order < 0 {
				return nil, fmt.Errorf("%w: it does not show the order of version %s and delete marker %s, which have the same date", errSourceInconsistent, uploads[0].ID, markers[0].ID)
			}
		}
		if order > 0 {
			ordered, markers = append(ordered, markers[0]), markers[1:]
		} else {
			ordered, uploads = append(ordered, uploads[0]), uploads[1:]
		}
	}
	return slices.Concat(ordered, uploads, markers), nil
}

func compareDates(x, y sourceVersion) int { return cmp.Compare(x.ModifiedAt, y.ModifiedAt) }

// readNextVersionID returns the ID of the version of the named key that follows newer, or "". It uses a page that is too short to be grouped.
func (s *source) readNextVersionID(ctx context.Context, name string, newer []sourceVersion) (id string, err error) {
	var after listPosition
	if len(newer) > 0 {
		after = listPosition{name, newer[len(newer)-1].ID}
	}
	err = retryWhileUnavailable(ctx, func() error {
		_, keys, err := s.readVersionPage(ctx, name, after, 1)
		if len(keys) == 1 && keys[0].Name == name && len(keys[0].Versions) == 1 {
			id = keys[0].Versions[0].ID
		}
		return err
	})
	return id, err
}
