package protocol

import (
	"crypto/md5"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

const (
	encryptionHeader  = "x-amz-server-side-encryption"
	customerKeyHeader = encryptionHeader + "-customer-key"
	customerKey       = "a-customer-key-of-thirty-2-bytes"
	defaultEncryption = `<ServerSideEncryptionConfiguration><Rule><ApplyServerSideEncryptionByDefault><SSEAlgorithm>AES256</SSEAlgorithm>` +
		`</ApplyServerSideEncryptionByDefault></Rule></ServerSideEncryptionConfiguration>`
)

// makeCustomerKeyHeaders returns the names and values of the algorithm, the key and its MD5.
func makeCustomerKeyHeaders(key string) []string {
	digest := md5.Sum([]byte(key))
	return []string{
		encryptionHeader + "-customer-algorithm", "AES256",
		customerKeyHeader, base64.StdEncoding.EncodeToString([]byte(key)), customerKeyHeader + "-md5", base64.StdEncoding.EncodeToString(digest[:]),
	}
}

func TestEncryptionIsRefusedWhereItWouldNotProtect(t *testing.T) {
	t.Parallel()
	c := newClient(t, testcluster.Start(t, devcluster.Options{ManualFailover: true, NoEncryption: true}))
	c.send("PUT", "key", "content", makeCustomerKeyHeaders(customerKey)...).expectError(400, "InvalidRequest") // The endpoint is plain HTTP.
	c.send("PUT", "key", "content", encryptionHeader, "AES256").expectError(501, "NotImplemented")
	c.expectNoObject("key")
	c.send("PUT", "?encryption", defaultEncryption).expectError(501, "NotImplemented")
	c.send("GET", "?encryption", "").expectError(404, "ServerSideEncryptionConfigurationNotFoundError")
	c.putObject("key", "content").expectHeader(encryptionHeader, "")
	c.expectObject("key", "content").expectHeader(encryptionHeader, "")
}

func TestServerSideEncryption(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true, HTTPS: true})
	t.Run("Sizes", func(t *testing.T) { checkEncryptedSizes(newClient(t, cluster)) })
	t.Run("InvalidHeaders", func(t *testing.T) { checkInvalidEncryptionHeaders(newClient(t, cluster)) })
	t.Run("Policy", func(t *testing.T) { checkPolicyOnEncryption(newClient(t, cluster)) })
}

func checkEncryptedSizes(c client) {
	c.cluster.RunCommand("bucket", "set", c.bucket, "--feed", "on")
	c.putObject("key", generateContent(123), makeCustomerKeyHeaders(customerKey)...)
	c.send("GET", "", "").expectTexts("Size", "123")
	for expected, command := range map[string][]string{
		`"bytes":123`: {"usage", "--json"}, `"size":123`: {"changes", c.bucket},
	} {
		c.cluster.WaitUntil(command[0]+" prints "+expected, func() bool {
			return strings.Contains(strings.ReplaceAll(c.cluster.RunCommand(command...), " ", ""), expected)
		})
	}
}

func checkInvalidEncryptionHeaders(c client) {
	valid := makeCustomerKeyHeaders(customerKey)
	encodedKey := valid[3]
	for _, headers := range [][]string{
		valid[2:], valid[:4], valid[:2], makeCustomerKeyHeaders(customerKey[1:]),
		{valid[0], encodedKey, valid[2], valid[3], valid[4], valid[5]},
		{valid[0], valid[1], valid[2], valid[3], valid[4], encodedKey},
		{encryptionHeader, encodedKey},
		append([]string{encryptionHeader, "AES256"}, valid...),
	} {
		if message := c.send("PUT", "key", "content", headers...).expectError(400, "InvalidArgument").getText("Message"); strings.Contains(message, encodedKey) {
			c.t.Errorf("the error %q has the key", message)
		}
	}
	c.send("PUT", "key", "content", encryptionHeader, "aws:kms").expectError(501, "NotImplemented")
	c.send("PUT", "key", "content", encryptionHeader+"-aws-kms-key-id", "name").expectError(501, "NotImplemented")
	c.postForm(map[string]string{"key": "key"}, "content", valid...).expectError(400, "InvalidArgument")
	c.expectNoObject("key")
	c.putObject("key", "content").expectHeader(encryptionHeader, "AES256")
	c.send("HEAD", "key", "", encryptionHeader, "AES256").expectStatus(400)
	for _, document := range []string{"<ServerSideEncryptionConfiguration/>", strings.Replace(defaultEncryption, "AES256", "AES128", 1)} {
		c.send("PUT", "?encryption", document).expectError(400, "MalformedXML")
	}
}

func checkPolicyOnEncryption(c client) {
	c.setPolicy(
		formatStatement("Deny", "*", "PutObject", "/managed", `"StringNotEquals": {"s3:x-amz-server-side-encryption": "AES256"}`),
		formatStatement("Deny", "*", "PutObject", "/secret", `"Null": {"s3:x-amz-server-side-encryption-customer-algorithm": true}`),
		formatStatement("Deny", "*", "PutEncryptionConfiguration", ".", ""),
	)
	for key, headers := range map[string][]string{"managed": {encryptionHeader, "AES256"}, "secret": makeCustomerKeyHeaders(customerKey)} {
		c.send("PUT", key, "content").expectDenial()
		c.send("POST", key+"?uploads", "").expectDenial()
		c.putObject(key, "content", headers...)
		c.send("POST", key+"?uploads", "", headers...).expectStatus(200)
	}
	c.send("PUT", "?encryption", defaultEncryption).expectDenial()
	c.send("DELETE", "?encryption", "").expectDenial()
	c.send("GET", "?encryption", "").expectTexts("SSEAlgorithm", "AES256")
}
