package protocol

import (
	"fmt"
	"maps"
	"os"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/topology"
)

// permissionCase is one request, and the roles beside the bucket's owner that may make it.
type permissionCase struct {
	method, target, body string
	headers              []string
	allowedRoles         string
}

// checkPermissions sends every case as every role to both clusters. The
// standby must deny what the primary denies, and refuse every write.
func checkPermissions(c client) {
	users := map[string]user{"owner": c.user, "anonymous": {}}
	for role := range strings.FieldsSeq("stranger lister writer uploader bucket-acl-reader bucket-acl-writer reader acl-reader acl-writer controller") {
		users[role] = issueKey(c.cluster, "create", role)
	}
	grant := func(roles ...string) string {
		for index, role := range roles {
			roles[index] = "id=" + users[role].ID
		}
		return strings.Join(roles, ",")
	}
	bucketACL := []string{
		"x-amz-grant-read", grant("lister"), "x-amz-grant-write", grant("writer", "uploader"),
		"x-amz-grant-read-acp", grant("bucket-acl-reader"), "x-amz-grant-write-acp", grant("bucket-acl-writer"),
	}
	objectACL := []string{
		"x-amz-grant-read", grant("reader"), "x-amz-grant-full-control", grant("controller"),
		"x-amz-grant-read-acp", grant("acl-reader"), "x-amz-grant-write-acp", grant("acl-writer"),
	}
	c.send("PUT", "?acl", "", bucketACL...).expectStatus(200)
	c.setOwnership("ObjectWriter").expectStatus(200)
	uploader := c.withUser(users["uploader"])
	uploader.putObject("shared", "content", objectACL...)
	c.putObject("private", "content")
	c.putObject("public", "content", "x-amz-acl", "public-read")
	c.putObject("members", "content", "x-amz-acl", "authenticated-read")
	c.putObject("upload", "content") // Its completion gets 412, so the upload stays open.
	uploadTarget := uploader.createUpload("upload").target
	c.cluster.WaitUntilDrained()

	everyone := strings.Join(slices.Collect(maps.Keys(users)), " ")
	copyFrom := func(key string) []string { return []string{"x-amz-copy-source", c.bucket + "/" + key} }
	for _, test := range []permissionCase{
		{"GET", "private", "", nil, ""},
		{"GET", "public", "", nil, everyone},
		{"GET", "members", "", nil, strings.Replace(everyone, "anonymous", "", 1)},
		{"GET", "shared", "", nil, "uploader reader controller"},
		{"HEAD", "shared", "", nil, "uploader reader controller"},
		{"GET", "shared?attributes", "", []string{"x-amz-object-attributes", "ETag"}, "uploader reader controller"},
		{"GET", "missing", "", nil, "lister"},
		{"GET", "public?acl", "", nil, ""},
		{"GET", "public?tagging", "", nil, ""},
		{"GET", "shared?acl", "", nil, "uploader acl-reader controller"},
		{"PUT", "shared?acl", "", objectACL, "uploader acl-writer controller"},
		{"GET", "shared?tagging", "", nil, "uploader controller"},
		{"PUT", "shared?tagging", tagDocument, nil, "uploader controller"},
		{"DELETE", "shared?tagging", "", nil, "uploader controller"},
		{"PUT", "new", "content", nil, "writer uploader"},
		{"DELETE", "new", "", nil, "writer uploader"},
		{"POST", "?delete", "<Delete><Object><Key>new</Key></Object></Delete>", nil, "writer uploader"},
		{"PUT", "new", "", copyFrom("public"), "writer uploader"},
		{"PUT", "new", "", copyFrom("shared"), "uploader"},
		{"PUT", "new", "", copyFrom("private"), ""},
		{"PUT", "private", "", append(copyFrom("private"), "x-amz-metadata-directive", "REPLACE"), ""},
		{"POST", "new?uploads", "", nil, "writer uploader"},
		{"PUT", uploadTarget + "&partNumber=1", "content", nil, "uploader"},
		{"PUT", uploadTarget + "&partNumber=1", "", copyFrom("private"), ""},
		{"GET", uploadTarget, "", nil, "uploader"},
		{"POST", uploadTarget, "<CompleteMultipartUpload>" + formatPart(1, computeETag("content")) + "</CompleteMultipartUpload>", []string{"If-None-Match", "*"}, "uploader"},
		{"HEAD", "", "", nil, "lister"},
		{"GET", "", "", nil, "lister"},
		{"GET", "?list-type=2", "", nil, "lister"},
		{"GET", "?versions", "", nil, "lister"},
		{"GET", "?uploads", "", nil, "lister"},
		{"GET", "?acl", "", nil, "bucket-acl-reader"},
		{"PUT", "?acl", "", bucketACL, "bucket-acl-writer"},
		{"GET", "?cors", "", nil, ""},
		{"DELETE", "?cors", "", nil, ""},
		{"DELETE", "", "", nil, ""},
	} {
		for role, identity := range users {
			isAllowed := role == "owner" || slices.Contains(strings.Fields(test.allowedRoles), role)
			for _, cluster := range topology.Clusters {
				reply := c.withUser(identity).withNode(cluster, 1).send(test.method, test.target, test.body, test.headers...)
				if !test.isExpectedStatus(reply.status, cluster, isAllowed) {
					c.t.Errorf("%s as %s on cluster %s: status %d, but isAllowed is %t: %s", reply.request, role, cluster, reply.status, isAllowed, reply.body)
				}
			}
		}
	}
}

// isExpectedStatus counts 404 and 409 as allowed, and expects 412 of an allowed conditional
// request: they describe the resource, which a denial must not.
func (p permissionCase) isExpectedStatus(status int, cluster topology.Site, isAllowed bool) bool {
	switch isStandby := cluster == topology.ClusterB; {
	case isStandby && p.method != "GET" && p.method != "HEAD":
		return status == 503 || (status == 403 && !isAllowed)
	case isAllowed && slices.Contains(p.headers, "If-None-Match"):
		return status == 412
	case isAllowed:
		return status < 300 || status == 404 || status == 409
	default:
		return status == 403
	}
}

func checkGrants(c client) {
	friend := issueKey(c.cluster, "create", "friend")
	c.withUser(friend).send("PUT", "", "").expectError(409, "BucketAlreadyExists")
	c.putObject("key", "content")
	formatACL := func(grantee string) string {
		return fmt.Sprintf(`<AccessControlPolicy><AccessControlList><Grant><Grantee>%s</Grantee>
			<Permission>READ</Permission></Grant></AccessControlList></AccessControlPolicy>`, grantee)
	}
	c.send("PUT", "key?acl", formatACL("<ID>nobody</ID>")).expectError(400, "InvalidArgument")
	c.send("PUT", "key?acl", "", "x-amz-acl", "misspelled").expectError(400, "InvalidArgument")
	c.send("PUT", "key?acl", "").expectError(400, "InvalidRequest")
	c.send("PUT", "key?acl", formatACL("<ID>"+friend.ID+"</ID>")).expectStatus(200)
	c.withUser(friend).expectObject("key", "content")
	stored := c.send("GET", "key?acl", "").expectTexts("Permission", "FULL_CONTROL", "READ").body
	c.send("PUT", "key?acl", stored).expectStatus(200)
	c.send("GET", "key?acl", "").expectBody(stored)

	c.send("PUT", "key?acl", "", "x-amz-acl", "private").expectStatus(200)
	c.withUser(friend).withNode(topology.ClusterA, 2).send("GET", "key", "").expectError(403, "AccessDenied")
	c.cluster.WaitUntilDrained()
	c.withUser(friend).withNode(topology.ClusterB, 2).send("GET", "key", "").expectError(403, "AccessDenied")

	// A change to a bucket's ACL is in force on every node when it returns.
	anonymous := c.withUser(user{})
	for index := range 3 {
		c.send("PUT", "?acl", "", "x-amz-acl", "public-read-write").expectStatus(200)
		anonymous.withNode(topology.ClusterA, index).putObject("anonymous", "content")
		anonymous.withNode(topology.ClusterB, index).send("GET", "", "").expectStatus(200)
		c.send("PUT", "?acl", "", "x-amz-acl", "private").expectStatus(200)
		anonymous.withNode(topology.ClusterA, index).send("PUT", "anonymous", "content").expectError(403, "AccessDenied")
		anonymous.withNode(topology.ClusterB, index).send("GET", "", "").expectError(403, "AccessDenied")
	}
}

// A copy onto itself sets the ACL, so keeping the tags would let the copier grant itself access to them.
func checkCopyOntoItselfHidesTags(c client) {
	copier := issueKey(c.cluster, "create", "copier")
	c.send("PUT", "?acl", "", "x-amz-grant-write", "id="+copier.ID).expectStatus(200)
	c.putObject("key", "content", "x-amz-acl", "public-read", "x-amz-tagging", "label=private")
	headers := []string{"x-amz-copy-source", c.bucket + "/key", "x-amz-metadata-directive", "REPLACE", "x-amz-grant-full-control", "id=" + copier.ID}
	c = c.withUser(copier)
	c.send("PUT", "key", "", headers...).expectError(403, "AccessDenied")
	c.send("GET", "key?tagging", "").expectError(403, "AccessDenied")
	c.send("PUT", "key", "", append(headers, "x-amz-tagging-directive", "REPLACE")...).expectStatus(200)
	c.send("GET", "key?tagging", "").expectTexts("Value")
}

func checkKeyRotation(c client) {
	first := issueKey(c.cluster, "create", "rotated")
	c.putObject("key", "content", "x-amz-grant-read", "id="+first.ID)
	second := issueKey(c.cluster, "rotate", "rotated")
	c.withUser(first).expectObject("key", "content")
	c.withUser(user{AccessKeyID: first.AccessKeyID, Secret: second.Secret}).send("GET", "key", "").expectError(403, "SignatureDoesNotMatch")
	c.cluster.RunCommand("user", "revoke", first.AccessKeyID)
	c.withUser(second).expectObject("key", "content")
	for _, id := range c.cluster.ListNodes(topology.ClusterA, topology.ClusterB) {
		c.withUser(first).withNode(id.GetSite(), id.GetIndex()).send("GET", "key", "").expectError(403, "InvalidAccessKeyId")
		log, err := os.ReadFile(c.cluster.GetLogPath(id))
		if err != nil {
			c.t.Fatal(err)
		}
		for _, secret := range []string{first.Secret, second.Secret, c.user.Secret} {
			if strings.Contains(string(log), secret) {
				c.t.Errorf("the log of %s contains a secret key", id)
			}
		}
	}
}
