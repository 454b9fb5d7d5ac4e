package s3

import (
	"cmp"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/s3/auth"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

const (
	stsNamespace   = `xmlns="https://sts.amazonaws.com/doc/2011-06-15/"`
	maxSTSBodySize = 16 << 10

	minSessionLifetime     = 15 * time.Minute
	defaultSessionLifetime = time.Hour
	maxSessionLifetime     = 12 * time.Hour
)

var (
	// stsOperation is apart from operations because its body selects it, and is part of its signature.
	stsOperation = operation{name: "AssumeRole", method: "POST"}

	sessionNamePattern = regexp.MustCompile(`^[\w+=,.@-]{2,64}$`)
	// assumeRoleParameters are accepted. There are no roles, so RoleArn has no effect.
	assumeRoleParameters = []string{"Action", "Version", "RoleArn", "RoleSessionName", "DurationSeconds", "Policy"}
)

// serveSTS answers a request to the Security Token Service. It stores nothing, so a standby answers too.
func (r *request) serveSTS() error {
	r.operation = &stsOperation
	if err := cmp.Or(r.server.control.WaitForCatalog(r.server.ctx), r.openBody()); err != nil {
		return err
	}
	body, err := r.readText(maxSTSBodySize)
	if err != nil {
		return err
	}
	if r.identity, err = r.server.verifier.AuthenticateSTS(&r.Request, body); err != nil {
		return err
	}
	if version := r.server.control.GetConfiguration().ClusterVersion; version < release.VersionSettledKeys {
		return newNotImplementedError("AssumeRole in cluster version %d", version)
	}
	parameters, err := auth.ParseQuery(slices.Clone(r.Query), body)
	if err != nil {
		return err
	}
	session, err := parseSession(parameters, r.server.options.Now())
	if err != nil {
		return err
	}
	credentials, err := r.server.verifier.IssueSession(r.identity, session)
	if err != nil {
		return err
	}
	r.identity.Session = &session // For the access log.
	return r.sendCredentials(credentials, &session)
}

func parseSession(parameters auth.Fields, now time.Time) (session auth.Session, err error) {
	if action := parameters.Get("Action"); action != stsOperation.name {
		return session, newNotImplementedError("The STS action %q", action)
	}
	for index, parameter := range parameters {
		if !slices.Contains(assumeRoleParameters, parameter.Name) { // It may be meant to restrict the session.
			return session, newNotImplementedError("The parameter %q of AssumeRole", parameter.Name)
		} else if parameters[:index].Has(parameter.Name) {
			return session, s3error.New(s3error.ValidationError, "The parameter %s is repeated.", parameter.Name)
		}
	}
	// MinIO's clients omit the name.
	if session.Name = cmp.Or(parameters.Get("RoleSessionName"), "session"); !sessionNamePattern.MatchString(session.Name) {
		return session, s3error.New(s3error.ValidationError, "RoleSessionName %q does not match %s.", session.Name, sessionNamePattern)
	}
	lifetime := defaultSessionLifetime
	if text, found := parameters.Lookup("DurationSeconds"); found {
		seconds, err := strconv.ParseUint(text, 10, 32)
		if lifetime = time.Duration(seconds) * time.Second; err != nil || lifetime < minSessionLifetime || lifetime > maxSessionLifetime {
			return session, s3error.New(s3error.ValidationError, "DurationSeconds is %q; expected %.0f to %.0f.", text, minSessionLifetime.Seconds(), maxSessionLifetime.Seconds())
		}
	}
	session.ExpiresAt = now.Add(lifetime).Truncate(time.Second)
	if document, found := parameters.Lookup("Policy"); found {
		if session.Policy, err = policy.ParseSession(document); err != nil {
			return session, s3error.New(s3error.MalformedPolicyDocument, "Invalid session policy: %v.", err)
		}
	}
	return session, nil
}

func (r *request) sendCredentials(credentials auth.TemporaryCredentials, session *auth.Session) error {
	xml := &r.xml
	xml.Reset("AssumeRoleResponse", stsNamespace)
	xml.OpenElement("AssumeRoleResult")
	xml.OpenElement("Credentials")
	xml.AddString("AccessKeyId", credentials.AccessKeyID)
	xml.AddString("SecretAccessKey", credentials.Secret)
	xml.AddString("SessionToken", credentials.Token)
	xml.AddTime("Expiration", session.ExpiresAt.UnixMilli())
	xml.CloseElement()
	xml.OpenElement("AssumedRoleUser")
	xml.AddString("AssumedRoleId", string(r.identity.User)+":"+session.Name)
	xml.AddString("Arn", "arn:aws:sts::"+string(r.identity.User)+":assumed-role/self/"+session.Name)
	xml.CloseElement()
	xml.CloseElement()
	xml.OpenElement("ResponseMetadata")
	xml.AddString("RequestId", string(r.appendID(r.scratch[:0])))
	r.addHeader("Cache-Control", "no-store")
	return r.sendXML()
}

// getSessionPolicy returns nil unless a session policy narrows the rights of the request's user.
func (r *request) getSessionPolicy() *policy.Policy {
	if r.identity.Session == nil {
		return nil
	}
	return r.identity.Session.Policy
}

// isSubjectToPolicy reports whether a policy of the bucket or of the session takes part in the request's authorization.
func (r *request) isSubjectToPolicy() bool {
	return r.bucket.Policy != nil || r.getSessionPolicy() != nil
}

// isAllowedBySession reports whether the session policy, if there is one, permits an access.
func (r *request) isAllowedBySession(bucket gateway.Bucket, needed access) bool {
	sessionPolicy := r.getSessionPolicy()
	if sessionPolicy == nil {
		return true
	}
	decision := sessionPolicy.EvaluateRequest(r.makePolicyRequest(bucket, needed))
	return decision == policy.Allow || (decision == policy.Undecided && needed.isImplied)
}

// authorizeWithoutBucket requires an action that concerns no existing bucket. Only a session policy can refuse it.
func (r *request) authorizeWithoutBucket(action policy.Action) error {
	needed := r.makeAccess()
	if needed.action = action; !r.isAllowedBySession(gateway.Bucket{Bucket: &control.Bucket{Name: r.bucketName}}, needed) {
		return errAccessDenied
	}
	return nil
}

// authorizeInitialSettings requires, for each setting of a new bucket, the action that would set it afterwards.
func (r *request) authorizeInitialSettings(creation *control.CreateBucket) error {
	for action, isNeeded := range map[policy.Action]bool{
		policy.PutBucketACL:                     hasOtherGrantee(creation.Grants, creation.Owner),
		policy.PutBucketOwnershipControls:       creation.Ownership != "",
		policy.PutBucketTagging:                 len(creation.Tags) > 0,
		policy.PutBucketVersioning:              creation.HasObjectLock,
		policy.PutBucketObjectLockConfiguration: creation.HasObjectLock,
	} {
		if isNeeded && r.authorizeWithoutBucket(action) != nil {
			return errAccessDenied
		}
	}
	return nil
}
