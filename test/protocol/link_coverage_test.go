package protocol

import (
	"encoding/xml"
	"fmt"
	"net/http"
	"net/url"
	"slices"
	"strings"

	"github.com/minio/minio-go/v7/pkg/signer"

	"github.com/epochstore/epochstore/internal/testutil/require"
)

const durabilityHeader = "x-epochstore-durability"

// listPresigners returns a function for each signature version.
func (c client) listPresigners() map[string]func(*http.Request) *http.Request {
	return map[string]func(*http.Request) *http.Request{
		"Version 4": func(request *http.Request) *http.Request {
			return signer.PreSignV4(*request, c.user.AccessKeyID, c.user.Secret, "", region, 600)
		},
		"Version 2": func(request *http.Request) *http.Request {
			return signer.PreSignV2(*request, c.user.AccessKeyID, c.user.Secret, 600, false)
		},
	}
}

// checkLinksSelectNoOtherOperation adds the query of every operation to a link that was signed without it.
func checkLinksSelectNoOtherOperation(c client) {
	other, locked := c.withUser(issueKey(c.cluster, "create", "link-coverage")), c.withLockedBucket()
	checkCases := func(c client, cases []operationCase) {
		for _, test := range cases {
			key, query, hasQuery := strings.Cut(test.target, "?")
			for version, presign := range c.listPresigners() {
				if !hasQuery || (version == "Version 2" && test.operation == "ListObjectsV2") { // It shows what the signed listing does.
					continue
				}
				link := presign(c.newRequest(test.method, key, strings.NewReader(test.body)))
				link.URL.RawQuery += "&" + query
				if reply := c.sendRequest(link); reply.status != 403 && reply.status != 501 {
					c.t.Errorf("a link of %s for %s %q became %s: status %d, expected 403 or 501", version, test.method, key, test.operation, reply.status)
				}
			}
		}
	}
	checkCases(locked, prepareLockCases(locked))
	checkCases(c, prepareOperationCases(c, other))

	link := c.listPresigners()["Version 2"](c.newRequest("GET", "key", nil, "x-amz-object-attributes", "ETag"))
	c.sendRequest(link).expectError(501, "NotImplemented") // A link for GetObjectAttributes without its parameter.
}

func checkLinksKeepTheirDurability(c client) {
	presignV4 := c.listPresigners()["Version 4"]
	link := presignV4(c.newRequest("PUT", "key?"+durabilityHeader+"=both-clusters", nil))
	link.Header.Set(durabilityHeader, "one-cluster")
	c.sendRequest(link).expectError(403, "AccessDenied")

	c.cluster.RunCommand("bucket", "set", c.bucket, "--durability", "both-clusters")
	for _, presign := range c.listPresigners() {
		for durability, status := range map[string]int{"one-cluster": 403, "both-clusters": 200} {
			link := presign(c.newRequest("PUT", "key", nil))
			link.Header.Set(durabilityHeader, durability)
			c.sendRequest(link).expectStatus(status)
		}
		link := presign(c.newRequest("PUT", "key", nil))
		link.URL.RawQuery += "&" + durabilityHeader + "=one-cluster"
		c.sendRequest(link).expectStatus(403)
	}
	c.sendRequest(presignV4(c.newRequest("PUT", "key?"+durabilityHeader+"=one-cluster", nil))).expectStatus(200)
	c.putObject("key", "content", durabilityHeader, "one-cluster")
}

// withSession returns a client with temporary credentials of c's user, which statements limit.
func (c client) withSession(statements ...string) client {
	c.t.Helper()
	document := fmt.Sprintf(`{"Version": "2012-10-17", "Statement": [%s]}`, strings.Join(statements, ","))
	form := url.Values{"Action": {"AssumeRole"}, "Version": {"2011-06-15"}, "Policy": {document}}.Encode()
	request := require.Value(http.NewRequestWithContext(c.t.Context(), http.MethodPost, c.endpoint+"/", strings.NewReader(form)))
	request.Header.Set("Content-Type", "application/x-www-form-urlencoded")
	request.Header.Set("X-Amz-Content-Sha256", computeSHA256(form))
	reply := c.sendRequest(signer.SignV4STS(*request, c.user.AccessKeyID, c.user.Secret, region)).expectStatus(200)
	var issued struct {
		AccessKeyID string `xml:"AssumeRoleResult>Credentials>AccessKeyId"`
		Secret      string `xml:"AssumeRoleResult>Credentials>SecretAccessKey"`
		Token       string `xml:"AssumeRoleResult>Credentials>SessionToken"`
	}
	require.NoError(c.t, xml.NewDecoder(strings.NewReader(reply.body)).Decode(&issued))
	return c.withUser(user{ID: c.user.ID, AccessKeyID: issued.AccessKeyID, Secret: issued.Secret, sessionToken: issued.Token})
}

// checkSessionActions shows for every operation, in a bucket without a policy, that a session needs each of its actions and no other.
func checkSessionActions(c client) {
	locked := c.withLockedBucket()
	checkCases := func(c client, cases []operationCase) {
		c.send("DELETE", "?policy", "").expectStatus(204)
		for _, test := range cases {
			if test.operation == "PostObject" { // Only the fields of a form sign it, and this one has none.
				continue
			}
			var actions []string
			for action := range strings.FieldsSeq(test.actions) {
				actions = append(actions, `"s3:`+action+`"`)
				test.expectAccess(c.withSession(`{"Effect": "Allow", "NotAction": "s3:`+action+`", "Resource": "*"}`), false, "a session with every action but "+action)
			}
			test.expectAccess(c.withSession(`{"Effect": "Allow", "Action": [`+strings.Join(actions, ",")+`], "Resource": "*"}`), true, "a session with "+test.actions)
		}
	}
	checkCases(locked, prepareLockCases(locked))
	checkCases(c, prepareOperationCases(c, c.withUser(issueKey(c.cluster, "create", "session-actions"))))
}

func checkSessionSelfCopyIsAuthorizedWithStoredTags(c client) {
	c.putObject("key", "content", "x-amz-tagging", "class=secret")
	selfCopy := []string{"x-amz-copy-source", c.bucket + "/key", "x-amz-metadata-directive", "REPLACE"}
	c.withSession(`{"Effect": "Allow", "Action": ["s3:GetObject", "s3:PutObject"], "Resource": "*"}`).send("PUT", "key", "", selfCopy...).expectStatus(403)

	publisher := c.withSession(`{"Effect": "Allow", "Action": "s3:*", "Resource": "*"}`,
		`{"Effect": "Deny", "Action": ["s3:PutObject", "s3:PutObjectAcl"], "Resource": "*", "Condition": {"StringNotEquals": {"s3:RequestObjectTag/class": "public"}}}`)
	publication := slices.Concat(selfCopy, []string{"x-amz-acl", "public-read", "x-amz-tagging", "class=public"})
	publisher.send("PUT", "key", "", publication...).expectStatus(403)
	c.withUser(user{}).send("GET", "key", "").expectStatus(403)
	publisher.send("PUT", "key", "", append(publication, "x-amz-tagging-directive", "REPLACE")...).expectStatus(200)
}
