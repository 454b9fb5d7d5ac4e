package s3

import (
	"cmp"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

var errNoSuchBucketPolicy = s3error.New(s3error.NoSuchBucketPolicy, "The bucket has no policy.")

func getBucketPolicy(r *request) error {
	if r.bucket.Policy == nil {
		return errNoSuchBucketPolicy
	}
	r.http.SuccessString("application/json", r.bucket.Policy.GetDocument())
	return nil
}

func getBucketPolicyStatus(r *request) error {
	if r.bucket.Policy == nil {
		return errNoSuchBucketPolicy
	}
	r.startXML("PolicyStatus").AddBoolean("IsPublic", r.bucket.Policy.IsPublic())
	return r.sendXML()
}

func putBucketPolicy(r *request) error {
	if err := r.openBody(); err != nil {
		return err
	}
	if err := r.body.expectDigests(r.Headers); err != nil {
		return err
	}
	document, err := r.readText(maxSmallDocumentSize)
	if err != nil {
		return err
	}
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	parsed, err := policy.Parse(document, r.bucketName, r.findUser)
	switch {
	case err != nil:
		return newMalformedPolicyError(err)
	case parsed.UsesSourceAddress() && r.server.options.TrustedProxies == nil:
		return s3error.New(s3error.MalformedPolicy, "A condition on aws:SourceIp needs s3.trusted_proxies in the configuration file of the nodes.")
	}
	return r.setBucketPolicy(parsed, func(current *control.Bucket) error {
		if err := parsed.CheckSamePrincipals(current.Policy); err != nil {
			return newMalformedPolicyError(err)
		}
		if parsed.IsPublic() && current.PublicAccessBlock.BlocksPolicy {
			return s3error.New(s3error.AccessDenied, "The policy is public, and the bucket has BlockPublicPolicy set.")
		}
		return nil
	})
}

func newMalformedPolicyError(cause error) error {
	return s3error.New(s3error.MalformedPolicy, "The policy is invalid: %v.", cause)
}

func deleteBucketPolicy(r *request) error {
	if err := r.prepareBucketChange(); err != nil {
		return err
	}
	return r.setBucketPolicy(nil)
}

func (r *request) setBucketPolicy(replacement *policy.Policy, preconditions ...func(*control.Bucket) error) error {
	if err := r.server.control.SetBucketPolicy(r.makeChangeContext(preconditions...), r.bucket.Bucket, replacement); err != nil {
		return err
	}
	return r.sendNoContent()
}

func (r *request) findUser(reference policy.UserReference) object.UserID {
	configuration := r.server.control.GetConfiguration()
	if user := cmp.Or(configuration.GetUser(reference.ID), configuration.FindUser(reference.Name)); user != nil {
		return user.ID
	}
	return ""
}
