package s3

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/s3/s3xml"
)

const ownershipHeader = "x-amz-object-ownership"

var ownershipSchema = s3xml.Schema{"OwnershipControls": {"Rule"}, "Rule": {"ObjectOwnership"}}

func getOwnershipControls(r *request) error {
	if r.bucket.Ownership == "" {
		return s3error.New(s3error.OwnershipControlsNotFound, "The bucket has no ownership controls.")
	}
	xml := r.startXML("OwnershipControls")
	xml.OpenElement("Rule")
	xml.AddString("ObjectOwnership", string(r.bucket.Ownership))
	return r.sendXML()
}

func putOwnershipControls(r *request) error {
	document, err := r.readRequiredDocument("OwnershipControls", ownershipSchema, maxSmallDocumentSize)
	if err != nil {
		return err
	}
	if len(document.Children) != 1 || len(document.Children[0].Children) != 1 {
		return newMalformedXMLError("<OwnershipControls> must hold one <Rule> with one <ObjectOwnership>")
	}
	ownership := control.ObjectOwnership(strings.TrimSpace(document.Children[0].GetText("ObjectOwnership")))
	if !ownership.IsValid() {
		return newMalformedXMLError("<ObjectOwnership> is %q; expected ObjectWriter, BucketOwnerPreferred or BucketOwnerEnforced", ownership)
	}
	return r.setObjectOwnership(ownership)
}

func deleteOwnershipControls(r *request) error {
	if err := r.setObjectOwnership(""); err != nil {
		return err
	}
	return r.sendNoContent()
}

func (r *request) setObjectOwnership(ownership control.ObjectOwnership) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	checkGrants := func(current *control.Bucket) error {
		return checkBucketGrants(current.Grants, current.Owner, ownership)
	}
	return r.server.control.SetObjectOwnership(r.makeChangeContext(checkGrants), r.bucket.Bucket, ownership)
}

// checkBucketGrants refuses an ownership setting that would silently void the grants of a bucket.
func checkBucketGrants(grants []object.Grant, owner object.UserID, ownership control.ObjectOwnership) error {
	if ownership == control.BucketOwnerEnforced && hasOtherGrantee(grants, owner) {
		return s3error.New(s3error.InvalidBucketACLWithOwnership, "With BucketOwnerEnforced, the ACL of the bucket can name only its owner.")
	}
	return nil
}

func checkACLsEnabled(bucket *control.Bucket) error {
	if bucket.Ownership == control.BucketOwnerEnforced {
		return s3error.New(s3error.ACLNotSupported, "The bucket does not allow ACLs, because its object ownership is BucketOwnerEnforced.")
	}
	return nil
}

func hasOtherGrantee(grants []object.Grant, owner object.UserID) bool {
	return slices.ContainsFunc(grants, func(grant object.Grant) bool { return grant.Grantee != owner })
}
