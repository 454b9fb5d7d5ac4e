package s3

import (
	"errors"

	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

func listObjectVersions(r *request) error {
	list, err := r.parseListing("max-keys", r.Query.Get("key-marker"))
	if err != nil {
		return err
	}
	marker := r.Query.Get("version-id-marker")
	if marker != "" {
		if list.StartAfterVersion, err = r.resolveVersionMarker(list.StartAfter, marker); err != nil {
			return err
		}
	}
	page, err := r.server.gateway.ListVersions(r.server.ctx, r.bucket, list.ListQuery)
	if err != nil {
		return err
	}
	r.startXML("ListVersionsResult").AddString("Name", r.bucketName)
	list.addParameters("MaxKeys", page.IsTruncated)
	list.addName("KeyMarker", list.StartAfter)
	r.xml.AddString("VersionIdMarker", marker)
	if page.IsTruncated {
		list.addName("NextKeyMarker", page.LastName)
		r.xml.AddOptional("NextVersionIdMarker", r.formatVersionMarker(&page))
	}
	for index := range page.Objects {
		list.addVersion(&page.Objects[index])
	}
	list.addCommonPrefixes(page.CommonPrefixes)
	return r.sendXML()
}

// formatVersionMarker gives even a null version by its position, which stays valid if the client deletes it.
func (r *request) formatVersionMarker(page *gateway.ObjectPage) string {
	switch {
	case !r.bucket.IsVersioned():
		return nullVersionID
	case page.LastVersion == nil: // The page ends with a common prefix.
		return ""
	}
	return r.bucket.FormatVersionID(page.LastName, page.LastVersion.GetPosition())
}

// resolveVersionMarker returns the position of a version of key. If that is a null
// version that no longer exists, the listing repeats the key rather than skip a version.
func (r *request) resolveVersionMarker(key, marker string) (*object.VersionInfo, error) {
	id, err := parseVersionID(r.bucket, key, marker, true)
	switch {
	case err != nil || (id == object.NullVersionID && !r.bucket.IsVersioned()):
		return nil, err
	case key == "":
		return nil, s3error.New(s3error.InvalidArgument, "version-id-marker needs a key-marker.")
	case id != object.NullVersionID:
		return &object.VersionInfo{Version: id.Version, Source: id.Source}, nil
	}
	record, err := r.server.gateway.HeadVersion(r.server.ctx, r.bucket, key, id)
	if marker, found := errors.AsType[*gateway.DeleteMarkerError](err); found {
		return &object.VersionInfo{Version: marker.Version}, nil
	}
	if errors.Is(err, gateway.ErrNoSuchKey) {
		return &object.VersionInfo{Version: object.HighestVersion}, nil
	}
	return new(record.Content.GetVersionInfo()), err
}

func (l *listing) addVersion(entry *gateway.ListedObject) {
	r, isMarker := l.request, entry.Version.Flags.IsDeleteMarker()
	if isMarker {
		r.xml.OpenElement("DeleteMarker")
	} else {
		r.xml.OpenElement("Version")
	}
	l.addName("Key", entry.Name)
	r.xml.AddString("VersionId", r.bucket.FormatVersionID(entry.Name, entry.Version.GetID()))
	r.xml.AddBoolean("IsLatest", entry.IsLatest)
	r.xml.AddTime("LastModified", entry.ModifiedAt)
	if !isMarker {
		r.xml.AddString("ETag", quoteETag(entry.ETag))
		r.xml.AddInteger("Size", entry.Size)
		r.xml.AddString("StorageClass", storageClass)
	}
	r.addUser("Owner", r.bucket.GetEffectiveOwner(entry.Owner))
	r.xml.CloseElement()
}
