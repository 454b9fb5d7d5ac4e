package s3

import (
	"cmp"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const (
	maxGrantCount     = 100
	groupURIPrefix    = "http://acs.amazonaws.com/groups/global/"
	groupIDPrefix     = "group:"
	instanceNamespace = `xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"`
)

var aclSchema = s3xml.Schema{
	"AccessControlPolicy": {"Owner", "AccessControlList"},
	"Owner":               {"ID", "DisplayName"},
	"AccessControlList":   {"Grant"},
	"Grant":               {"Grantee", "Permission"},
	"Grantee":             {"ID", "DisplayName", "URI", "EmailAddress", "Type"},
}

type permissionName struct {
	permission      object.Permission
	element, header string
}

// permissionNames begins with the permission that includes the others.
var permissionNames = []permissionName{
	{object.PermissionFullControl, "FULL_CONTROL", "x-amz-grant-full-control"},
	{object.PermissionRead, "READ", "x-amz-grant-read"},
	{object.PermissionWrite, "WRITE", "x-amz-grant-write"},
	{object.PermissionReadACL, "READ_ACP", "x-amz-grant-read-acp"},
	{object.PermissionWriteACL, "WRITE_ACP", "x-amz-grant-write-acp"},
}

func getObjectACL(r *request) error {
	record, err := r.readRecord(r.makeAccess())
	if err != nil {
		return err
	}
	r.addRecordVersionHeaders(record)
	return r.sendACL(r.bucket.GetEffectiveOwner(record.Content.Owner), record.ACL.Grants)
}

func putObjectACL(r *request) error {
	needed := r.makeAccess()
	condition, err := r.authorizeEdit(needed)
	if err != nil {
		return err
	}
	grants, err := r.readACL()
	if err != nil {
		return err
	}
	needed.record = condition.Observed
	if err := r.authorizeGrants(needed, grants); err != nil {
		return err
	}
	_, err = r.editObject(r.makeACLEdit(needed, grants), condition)
	return err
}

func getBucketACL(r *request) error {
	return r.sendACL(r.bucket.Owner, r.bucket.Grants)
}

func putBucketACL(r *request) error {
	grants, err := r.readACL()
	if err != nil {
		return err
	}
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	if err := r.authorizeGrants(r.makeAccess(), grants); err != nil {
		return err
	}
	return r.server.control.SetBucketGrants(r.makeChangeContext(checkACLsEnabled), r.bucket.Bucket, grants)
}

// authorizeGrants requires that the needed access may replace an ACL by grants.
func (r *request) authorizeGrants(needed access, grants []object.Grant) error {
	needed.grants = grants
	return cmp.Or(checkACLsEnabled(r.bucket.Bucket), r.authorizeAccess(needed))
}

// readACL returns the grants of a request that gives them either in headers or
// in its body. The body's <Owner> is not read: an ACL cannot change the owner.
func (r *request) readACL() ([]object.Grant, error) {
	grants, hasHeaders, err := r.parseACLHeaders(r.Headers, r.bucket.Owner)
	if err != nil {
		return nil, err
	}
	document, err := r.readDocument("AccessControlPolicy", aclSchema, maxSmallDocumentSize, r.Headers)
	switch {
	case err != nil:
		return nil, err
	case hasHeaders == (document != nil):
		return nil, s3error.New(s3error.InvalidRequest, "Give the ACL either in headers or in the body.")
	case hasHeaders:
		return grants, nil
	}
	list := document.FindChild("AccessControlList")
	if list == nil {
		return nil, s3error.New(s3error.MalformedACL, "<AccessControlPolicy> lacks <AccessControlList>.")
	}
	for _, element := range list.Children {
		name, grantee := strings.TrimSpace(element.GetText("Permission")), element.FindChild("Grantee")
		index := slices.IndexFunc(permissionNames, func(entry permissionName) bool { return entry.element == name })
		if index < 0 || grantee == nil {
			return nil, s3error.New(s3error.MalformedACL, "A <Grant> lacks <Grantee> or has the unknown permission %q.", name)
		}
		identifier := cmp.Or(grantee.FindChild("ID"), grantee.FindChild("URI"), grantee.FindChild("EmailAddress"), grantee)
		if grants, err = r.appendGrant(grants, identifier.Name, identifier.Text, permissionNames[index].permission); err != nil {
			return nil, err
		}
	}
	return grants, nil
}

// parseACLHeaders reads x-amz-acl and x-amz-grant-*. With neither, the ACL is private.
func (r *request) parseACLHeaders(headers auth.Fields, bucketOwner object.UserID) (grants []object.Grant, found bool, err error) {
	for _, entry := range permissionNames {
		list, isPresent := headers.Lookup(entry.header)
		if !isPresent {
			continue
		}
		for grantee := range strings.SplitSeq(list, ",") {
			kind, value, _ := strings.Cut(strings.TrimSpace(grantee), "=")
			if grants, err = r.appendGrant(grants, kind, strings.Trim(value, `"`), entry.permission); err != nil {
				return nil, false, err
			}
		}
	}
	canned := headers.Get("x-amz-acl")
	if canned == "" {
		return grants, grants != nil, nil
	}
	if grants != nil {
		return nil, false, s3error.New(s3error.InvalidRequest, "x-amz-acl cannot be combined with x-amz-grant-* headers.")
	}
	grants, err = auth.ExpandCannedACL(canned, bucketOwner)
	return grants, true, err
}

// appendGrant adds a grant to the grantee that value identifies, as an "id" or a "uri".
func (r *request) appendGrant(grants []object.Grant, kind, value string, permission object.Permission) ([]object.Grant, error) {
	if len(grants) == maxGrantCount {
		return nil, s3error.New(s3error.MalformedACL, "The ACL has more than %d grants.", maxGrantCount)
	}
	grantee := object.UserID(strings.TrimSpace(value))
	switch strings.ToLower(kind) {
	case "id":
		if r.server.control.GetConfiguration().GetUser(grantee) == nil {
			return nil, s3error.New(s3error.InvalidArgument, "No user has the ID %q.", value)
		}
	case "uri":
		group, isGroup := strings.CutPrefix(string(grantee), groupURIPrefix)
		if grantee = object.UserID(groupIDPrefix + group); !isGroup || (grantee != object.AllUsers && grantee != object.AuthenticatedUsers) {
			return nil, s3error.New(s3error.InvalidArgument, "The group %q is neither %sAllUsers nor %[2]sAuthenticatedUsers.", value, groupURIPrefix)
		}
	case "emailaddress":
		return nil, newNotImplementedError("A grant to an email address")
	default:
		return nil, s3error.New(s3error.InvalidArgument, "A grantee must be given by id or uri, not by %q.", kind)
	}
	return append(grants, object.Grant{Grantee: grantee, Permission: permission}), nil
}

// sendACL lists the owner's implicit full control, and then the other grants that are in force.
func (r *request) sendACL(owner object.UserID, grants []object.Grant) error {
	xml := r.startXML("AccessControlPolicy")
	r.addUser("Owner", owner)
	xml.OpenElement("AccessControlList")
	r.addGrant(object.Grant{Grantee: owner, Permission: object.PermissionFullControl})
	for _, grant := range r.bucket.GetEffectiveGrants(grants) {
		if grant.Grantee != owner {
			r.addGrant(grant)
		}
	}
	return r.sendXML()
}

// addGrant writes one <Grant> for each named permission in grant.
func (r *request) addGrant(grant object.Grant) {
	xml := &r.xml
	for _, entry := range permissionNames {
		if grant.Permission&entry.permission != entry.permission {
			continue
		}
		grant.Permission &^= entry.permission
		xml.OpenElement("Grant")
		if group, isGroup := strings.CutPrefix(string(grant.Grantee), groupIDPrefix); isGroup {
			xml.OpenElement("Grantee", instanceNamespace, `xsi:type="Group"`)
			xml.AddString("URI", groupURIPrefix+group)
			xml.CloseElement()
		} else {
			r.addUser("Grantee", grant.Grantee, instanceNamespace, `xsi:type="CanonicalUser"`)
		}
		xml.AddString("Permission", entry.element)
		xml.CloseElement()
	}
}
