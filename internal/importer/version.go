package importer

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"net/url"
	"slices"
	"strconv"
	"strings"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3"
)

// unsupportedHeaders mark state that an imported version would lose.
var unsupportedHeaders = []string{"X-Amz-Object-Lock-Mode", "X-Amz-Website-Redirect-Location", "X-Amz-Missing-Meta"}

var groupsByURI = map[string]object.UserID{
	"http://acs.amazonaws.com/groups/global/AllUsers":           object.AllUsers,
	"http://acs.amazonaws.com/groups/global/AuthenticatedUsers": object.AuthenticatedUsers,
}

var permissionsByName = map[string]object.Permission{
	"READ": object.PermissionRead, "WRITE": object.PermissionWrite, "READ_ACP": object.PermissionReadACL,
	"WRITE_ACP": object.PermissionWriteACL, "FULL_CONTROL": object.PermissionFullControl,
}

// versionReader reads one version from the source.
type versionReader struct {
	source  *source
	bucket  gateway.Bucket
	name    string
	version sourceVersion
	headers http.Header // Of the first response.
}

// describeVersion returns the argument of KeyImport.AddVersion.
func (r *versionReader) describeVersion(ctx context.Context) (*gateway.SourceVersion, error) {
	described := &gateway.SourceVersion{
		Flags: r.version.getFlags(), ModifiedAt: r.version.ModifiedAt, ETag: r.version.ETag,
		OpenPart:    func(number int) (io.ReadCloser, int64, error) { return r.openPart(ctx, number) },
		GetMetadata: func() (gateway.Metadata, error) { return r.readMetadata(ctx) },
	}
	if _, suffix, isMultipart := strings.Cut(r.version.ETag, "-"); isMultipart {
		if described.PartCount, _ = strconv.Atoi(suffix); described.PartCount < 1 || described.PartCount > gateway.MaxPartCount {
			return nil, fmt.Errorf("%w: ETag %q has no valid number of parts", errUnsupported, r.version.ETag)
		}
	}
	return described, nil
}

func (r *versionReader) openPart(ctx context.Context, number int) (io.ReadCloser, int64, error) {
	query := url.Values{"versionId": {r.version.ID}}
	if number > 0 {
		query.Set("partNumber", strconv.Itoa(number))
	}
	var response *http.Response
	err := retryWhileUnavailable(ctx, func() (err error) {
		response, err = r.source.sendRequest(ctx, http.MethodGet, r.name, query) //nolint:bodyclose // The caller closes it.
		return err
	})
	if err != nil {
		return nil, 0, err
	}
	if err := checkResponse(response); err != nil {
		return nil, 0, errors.Join(err, response.Body.Close())
	}
	if r.headers == nil {
		r.headers = response.Header
	}
	return response.Body, response.ContentLength, nil
}

func (r *versionReader) readSubresource(ctx context.Context, name string, document any) error {
	return retryWhileUnavailable(ctx, func() error {
		return r.source.readDocument(ctx, r.name, url.Values{name: {""}, "versionId": {r.version.ID}}, document)
	})
}

func checkResponse(response *http.Response) error {
	for _, name := range unsupportedHeaders {
		if response.Header.Get(name) != "" {
			return fmt.Errorf("%w: it has the header %s", errUnsupported, name)
		}
	}
	switch {
	case response.Header.Get("X-Amz-Object-Lock-Legal-Hold") == "ON":
		return fmt.Errorf("%w: it has a legal hold", errUnsupported)
	case strings.HasPrefix(response.Header.Get("X-Amz-Server-Side-Encryption"), "aws:kms"):
		return fmt.Errorf("%w: it has SSE-KMS, so its ETag is no MD5 digest", errUnsupported)
	case response.ContentLength < 0:
		return fmt.Errorf("%w: the source sent no Content-Length", errUnsupported)
	}
	return nil
}

func (r *versionReader) readMetadata(ctx context.Context) (gateway.Metadata, error) {
	if r.version.IsDeleteMarker {
		return gateway.Metadata{}, nil
	}
	var headers []object.Pair
	for _, name := range slices.Sorted(maps.Keys(r.headers)) {
		headers = append(headers, object.Pair{Name: strings.ToLower(name), Value: strings.Join(r.headers[name], ",")})
	}
	tags, err := r.readTags(ctx)
	if err != nil {
		return gateway.Metadata{}, err
	}
	metadata, err := s3.MakeImportedMetadata(headers, tags)
	if err != nil {
		return metadata, fmt.Errorf("%w: %s", errUnsupported, err.Error())
	}
	metadata.Grants, err = r.readGrants(ctx)
	return metadata, err
}

// readTags asks for the tags even without x-amz-tagging-count, which S3 omits for a key that may not read them.
func (r *versionReader) readTags(ctx context.Context) (tags []object.Pair, err error) {
	count := r.headers.Get("X-Amz-Tagging-Count")
	if count == "0" {
		return nil, nil
	}
	var document struct {
		XMLName xml.Name                      `xml:"Tagging"`
		Tags    []struct{ Key, Value string } `xml:"TagSet>Tag"`
	}
	switch err := r.readSubresource(ctx, "tagging", &document); {
	case count == "" && (isNotImplemented(err) || errors.Is(err, errOtherDocument) || getRefusalStatus(err) == http.StatusNotFound):
		return nil, nil // A source without tags may also ignore the parameter, and send the object.
	case err != nil:
		return nil, fmt.Errorf("read its tags: %w", err)
	case count != "" && count != strconv.Itoa(len(document.Tags)):
		return nil, fmt.Errorf("%w: it shows %d tags, but x-amz-tagging-count is %.20s", errSourceFailed, len(document.Tags), count)
	}
	for _, tag := range document.Tags {
		tags = append(tags, object.Pair{Name: tag.Key, Value: tag.Value})
	}
	return tags, nil
}

// readGrants returns the grants to others than the owner of the source's bucket, whom the owner of the bucket here replaces.
func (r *versionReader) readGrants(ctx context.Context) (grants []object.Grant, err error) {
	if r.headers.Get("Server") == "MinIO" { // It has no object ACLs, and answers with a constant.
		return nil, nil
	}
	var document struct {
		Owner  struct{ ID string }
		Grants []struct {
			Grantee    struct{ ID, URI string }
			Permission string
		} `xml:"AccessControlList>Grant"`
	}
	err = r.readSubresource(ctx, "acl", &document)
	if getRefusalStatus(err) == http.StatusNotImplemented {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	for _, stated := range document.Grants {
		grant := object.Grant{Grantee: groupsByURI[stated.Grantee.URI], Permission: permissionsByName[stated.Permission]}
		if stated.Grantee.URI == "" {
			grant.Grantee = r.source.Grantees[stated.Grantee.ID]
			if stated.Grantee.ID == document.Owner.ID {
				if isReplaced, err := r.isReplacedOwner(ctx, stated.Grantee.ID); err != nil {
					return nil, err
				} else if isReplaced {
					continue
				}
			}
		}
		switch {
		case grant.Grantee == "" || grant.Permission == 0:
			return nil, fmt.Errorf("%w: its ACL grants %.20s to %.100q, which no --grantee maps", errUnsupported, stated.Permission, stated.Grantee.ID+stated.Grantee.URI)
		case len(r.bucket.GetEffectiveGrants([]object.Grant{grant})) == 0, grant.IsPublic() && r.bucket.PublicAccessBlock.BlocksACLs:
			return nil, fmt.Errorf("%w: the ownership controls or the public access block of the bucket forbid its grant to %s", errUnsupported, grant.Grantee)
		}
		grants = append(grants, grant)
	}
	return grants, nil
}

// isReplacedOwner reports whether the owner of the bucket here stands for id, the owner of the version in the source.
func (r *versionReader) isReplacedOwner(ctx context.Context, id string) (bool, error) {
	if user, isMapped := r.source.Grantees[id]; isMapped {
		return user == r.bucket.Owner, nil
	}
	owner := r.source.bucketOwner.Load()
	if owner == nil {
		var document struct{ Owner struct{ ID string } }
		err := retryWhileUnavailable(ctx, func() error { return r.source.readDocument(ctx, "", url.Values{"acl": {""}}, &document) })
		if err != nil && !errors.Is(err, errUnsupported) && !isNotImplemented(err) {
			return false, err
		}
		owner = &document.Owner.ID
		r.source.bucketOwner.Store(owner)
	}
	return *owner == id || *owner == "", nil
}
