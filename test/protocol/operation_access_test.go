package protocol

import (
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/s3"
)

// operationCase is one request and all the policy actions that it needs.
type operationCase struct {
	operation, actions, method, target, body string
	headers                                  []string
}

// operationsWithoutAllow are those for which an Allow decides nothing.
var operationsWithoutAllow = []string{
	"GetBucketPolicy", "PutBucketPolicy", "DeleteBucketPolicy", // Only the owner; see checkOnlyOwnerManagesPolicy.
	"CreateBucket", "ListBuckets", // Any user.
	"GetBucketLocation", // Anyone.
}

// prepareOperationCases returns requests that succeed in this order. uploader writes their objects and starts their uploads.
func prepareOperationCases(c, uploader client) []operationCase {
	c.setVersioning("Enabled").expectStatus(200)
	c.cluster.RunCommand("bucket", "set", c.bucket, "--feed", "on")
	c.setPolicy(formatStatement("Allow", uploader.user.ID, "PutObject", "/*", ""))
	version := "versionId=" + uploader.putObject("key", "content").getVersionID()
	completed, aborted := uploader.createUpload("new").target, uploader.createUpload("video").target

	private, attributes := []string{"x-amz-acl", "private"}, []string{"x-amz-object-attributes", "ETag"}
	ifMatch, source := []string{"If-Match", computeETag("content")}, []string{"x-amz-copy-source", c.bucket + "/key"}
	const formField = "--B\r\nContent-Disposition: form-data; name="
	return []operationCase{
		{"GetObject", "GetObject", "GET", "key", "", nil},
		{"GetObject", "GetObjectVersion", "GET", "key?" + version, "", nil},
		{"HeadObject", "GetObject", "HEAD", "key", "", nil},
		{"HeadObject", "GetObjectVersion", "HEAD", "key?" + version, "", nil},
		{"GetObjectAttributes", "GetObject GetObjectAttributes", "GET", "key?attributes", "", attributes},
		{"GetObjectAttributes", "GetObjectVersion GetObjectVersionAttributes", "GET", "key?attributes&" + version, "", attributes},
		{"GetObjectAcl", "GetObjectAcl", "GET", "key?acl", "", nil},
		{"GetObjectAcl", "GetObjectVersionAcl", "GET", "key?acl&" + version, "", nil},
		{"PutObjectAcl", "PutObjectAcl", "PUT", "key?acl", "", private},
		{"PutObjectAcl", "PutObjectAcl GetObject", "PUT", "key?acl", "", slices.Concat(private, ifMatch)},
		{"PutObjectAcl", "PutObjectVersionAcl", "PUT", "key?acl&" + version, "", private},
		{"PutObjectTagging", "PutObjectTagging", "PUT", "key?tagging", tagDocument, nil},
		{"PutObjectTagging", "PutObjectVersionTagging", "PUT", "key?tagging&" + version, tagDocument, nil},
		{"PutObjectTagging", "PutObjectVersionTagging GetObjectVersion", "PUT", "key?tagging&" + version, tagDocument, ifMatch},
		{"GetObjectTagging", "GetObjectTagging", "GET", "key?tagging", "", nil},
		{"GetObjectTagging", "GetObjectVersionTagging", "GET", "key?tagging&" + version, "", nil},
		{"CopyObject", "GetObject GetObjectTagging PutObject PutObjectTagging", "PUT", "new", "", source},
		{"DeleteObjectTagging", "DeleteObjectTagging", "DELETE", "key?tagging", "", nil},
		{"DeleteObjectTagging", "DeleteObjectVersionTagging", "DELETE", "key?tagging&" + version, "", nil},
		{"CopyObject", "GetObjectVersion PutObject", "PUT", "new", "", []string{"x-amz-copy-source", c.bucket + "/key?" + version}},
		{"CopyObject", "GetObject PutObject", "PUT", "new", "", []string{"x-amz-copy-source", c.bucket + "/new", "x-amz-metadata-directive", "REPLACE"}},
		{"PutObject", "PutObject", "PUT", "new", "content", nil},
		{"PutObject", "PutObject GetObject", "PUT", "new", "content", ifMatch},
		{"PutObject", "PutObject PutObjectAcl", "PUT", "new", "content", []string{"x-amz-acl", "public-read"}},
		{"PostObject", "PutObject", "POST", "", formField + "key\r\n\r\nnew\r\n" + formField + "file\r\n\r\ncontent\r\n--B--", []string{"Content-Type", "multipart/form-data; boundary=B"}},
		{"DeleteObject", "DeleteObject GetObject", "DELETE", "new", "", ifMatch},

		{"CreateMultipartUpload", "PutObject PutObjectTagging", "POST", "new?uploads", "", []string{"x-amz-tagging", "a=b"}},
		{"UploadPart", "PutObject", "PUT", completed + "&partNumber=1", "content", nil},
		{"UploadPartCopy", "GetObject PutObject", "PUT", completed + "&partNumber=1", "", source},
		{"CompleteMultipartUpload", "PutObject", "POST", completed, "<CompleteMultipartUpload>" + formatPart(1, computeETag("content")) + "</CompleteMultipartUpload>", nil},
		{"ListParts", "ListMultipartUploadParts", "GET", aborted, "", nil},
		{"AbortMultipartUpload", "AbortMultipartUpload", "DELETE", aborted, "", nil},
		{"ListParts", "ListMultipartUploadParts", "GET", c.createUpload("new").target, "", nil},
		{"AbortMultipartUpload", "AbortMultipartUpload", "DELETE", c.createUpload("new").target, "", nil},

		{"DeleteObject", "DeleteObject", "DELETE", "new", "", nil},
		{"DeleteObject", "DeleteObjectVersion", "DELETE", "key?" + version, "", nil},
		{"DeleteObjects", "DeleteObject", "POST", "?delete", "<Delete><Object><Key>new</Key></Object></Delete>", nil},
		{"DeleteObjects", "DeleteObjectVersion", "POST", "?delete", "<Delete><Object><Key>new</Key><VersionId>null</VersionId></Object></Delete>", nil},
		{"PurgePrefix", "ListBucket DeleteObject DeleteObjectVersion", "DELETE", "new?purge", "", nil},

		{"HeadBucket", "ListBucket", "HEAD", "", "", nil},
		{"ListObjects", "ListBucket", "GET", "", "", nil},
		{"ListObjectsV2", "ListBucket", "GET", "?list-type=2", "", nil},
		{"ListObjectVersions", "ListBucketVersions", "GET", "?versions", "", nil},
		{"ListChanges", "ListBucket ListBucketVersions", "GET", "?changes", "", nil},
		{"ListMultipartUploads", "ListBucketMultipartUploads", "GET", "?uploads", "", nil},
		{"GetBucketPolicyStatus", "GetBucketPolicyStatus", "GET", "?policyStatus", "", nil},
		{"GetObjectLockConfiguration", "GetBucketObjectLockConfiguration", "GET", "?object-lock", "", nil},
		{"PutBucketAcl", "PutBucketAcl", "PUT", "?acl", "", private},
		{"GetBucketAcl", "GetBucketAcl", "GET", "?acl", "", nil},
		{"PutBucketVersioning", "PutBucketVersioning", "PUT", "?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", nil},
		{"GetBucketVersioning", "GetBucketVersioning", "GET", "?versioning", "", nil},
		{"PutBucketTagging", "PutBucketTagging", "PUT", "?tagging", tagDocument, nil},
		{"GetBucketTagging", "GetBucketTagging", "GET", "?tagging", "", nil},
		{"DeleteBucketTagging", "PutBucketTagging", "DELETE", "?tagging", "", nil},
		{"PutBucketEncryption", "PutEncryptionConfiguration", "PUT", "?encryption", defaultEncryption, nil},
		{"GetBucketEncryption", "GetEncryptionConfiguration", "GET", "?encryption", "", nil},
		{"DeleteBucketEncryption", "PutEncryptionConfiguration", "DELETE", "?encryption", "", nil},
		{"PutBucketNotificationConfiguration", "PutBucketNotification", "PUT", "?notification", "<NotificationConfiguration/>", nil},
		{"GetBucketNotificationConfiguration", "GetBucketNotification", "GET", "?notification", "", nil},
		{"PutBucketCors", "PutBucketCORS", "PUT", "?cors", "<CORSConfiguration><CORSRule><AllowedOrigin>*</AllowedOrigin><AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>", nil},
		{"GetBucketCors", "GetBucketCORS", "GET", "?cors", "", nil},
		{"DeleteBucketCors", "PutBucketCORS", "DELETE", "?cors", "", nil},
		{"PutBucketLifecycleConfiguration", "PutLifecycleConfiguration", "PUT", "?lifecycle", formatExpiryRule(""), nil},
		{"GetBucketLifecycleConfiguration", "GetLifecycleConfiguration", "GET", "?lifecycle", "", nil},
		{"DeleteBucketLifecycle", "PutLifecycleConfiguration", "DELETE", "?lifecycle", "", nil},
		{"PutBucketOwnershipControls", "PutBucketOwnershipControls", "PUT", "?ownershipControls", formatOwnership("ObjectWriter"), nil},
		{"GetBucketOwnershipControls", "GetBucketOwnershipControls", "GET", "?ownershipControls", "", nil},
		{"DeleteBucketOwnershipControls", "PutBucketOwnershipControls", "DELETE", "?ownershipControls", "", nil},
		{"PutPublicAccessBlock", "PutBucketPublicAccessBlock", "PUT", "?publicAccessBlock", "<PublicAccessBlockConfiguration/>", nil},
		{"GetPublicAccessBlock", "GetBucketPublicAccessBlock", "GET", "?publicAccessBlock", "", nil},
		{"DeletePublicAccessBlock", "PutBucketPublicAccessBlock", "DELETE", "?publicAccessBlock", "", nil},
		{"DeleteBucket", "DeleteBucket", "DELETE", "", "", nil},
	}
}

func (o *operationCase) expectAccess(sender client, isAllowed bool, description string) {
	sender.t.Helper()
	reply := sender.send(o.method, o.target, o.body, o.headers...)
	isDenied := reply.status == 403 || strings.Contains(reply.body, "AccessDenied") // DeleteObjects reports it in a 200.
	hasResult := reply.status < 300 || strings.Contains(reply.body, "ObjectLockConfigurationNotFound") || strings.Contains(reply.body, "NoSuchBucketPolicy")
	if isDenied == isAllowed || (isAllowed && !hasResult) {
		sender.t.Fatalf("%s with %s: status %d, but isAllowed is %t: %s", reply.request, description, reply.status, isAllowed, reply.body)
	}
}

// checkPolicyActions shows for every operation that its actions suffice, that nothing replaces one of them, and that a Deny of one stops even the owner.
func checkPolicyActions(c client) {
	other := c.withUser(issueKey(c.cluster, "create", "policy-actions"))
	testedOperations := slices.Clone(operationsWithoutAllow)
	checkCases := func(c client, cases []operationCase) {
		other := c.withUser(other.user)
		for _, test := range cases {
			testedOperations = append(testedOperations, test.operation)
			for action := range strings.FieldsSeq(test.actions) {
				c.setPolicy(
					formatStatement("Deny", "arn:aws:iam:::user/root", action, ". /*", ""),
					strings.Replace(formatStatement("Allow", "*", action, ". /*", ""), `"Action"`, `"NotAction"`, 1),
				)
				test.expectAccess(c, false, "a Deny of "+action)
				test.expectAccess(other, false, "every action but "+action)
				test.expectAccess(c.withUser(user{}), false, "no signature and every action but "+action)
			}
			c.setPolicy(formatStatement("Allow", "*", test.actions, ". /*", ""))
			test.expectAccess(other, true, test.actions)
		}
	}
	locked := c.withLockedBucket()
	checkCases(locked, prepareLockCases(locked))
	checkCases(c, prepareOperationCases(c, other))
	for _, name := range s3.ListOperationNames() {
		if !slices.Contains(testedOperations, name) {
			c.t.Errorf("operation %s has no case", name)
		}
	}
}
