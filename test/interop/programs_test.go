//go:build interop

package interop

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
)

func (s *session) runAWS(arguments ...string) string {
	s.t.Helper()
	return s.runProgram(nil, "aws", arguments...)
}

var awsCLI = client{
	createBucket: func(s *session) { s.runAWS("s3", "mb", s.getURL()) },
	uploadTree:   func(s *session, directory, prefix string) { s.runAWS("s3", "sync", directory, s.getURL(prefix)) },
	downloadTree: func(s *session, prefix, directory string) { s.runAWS("s3", "sync", s.getURL(prefix), directory) },
	deleteBucket: func(s *session) { s.runAWS("s3", "rb", "--force", s.getURL()) },
	useFeatures: func(s *session) {
		runAPI := func(operation, key string, arguments ...string) string {
			return s.runAWS(append([]string{"s3api", operation, "--bucket", s.bucket, "--key", key}, arguments...)...)
		}
		runAPI("put-object-tagging", promotedPrefix+"/"+largeFile, "--tagging", "TagSet=[{Key=album,Value=summer}]")
		s.runAWS("s3", "cp", s.getURL(promotedPrefix, largeFile), s.getURL("copy"))
		s.runAWS("s3", "mv", s.getURL("copy"), s.getURL("moved"))
		s.expectSubstring(runAPI("get-object-tagging", "moved"), "summer")
		s.expectSubstring(runAPI("get-object-attributes", promotedPrefix+"/"+largeFile, "--object-attributes", "Checksum", "ObjectParts"), "ChecksumCRC64NVME")
		s.runAWS("s3", "cp", "--acl", "public-read", s.getURL(promotedPrefix, smallFile), s.getURL("public"))
		s.expectDownload(s.endpoint + "/" + s.bucket + "/public")
		s.expectDownload(s.runAWS("s3", "presign", s.getURL(promotedPrefix, smallFile)))
		s.expectSubstring(s.runAWS("s3", "ls"), s.bucket)
		for _, algorithm := range []string{"CRC32C", "SHA512", "XXHASH64", "XXHASH3", "XXHASH128"} {
			s.expectSubstring(runAPI("put-object", "checksum", "--body", s.getTreePath(promotedPrefix, smallFile), "--checksum-algorithm", algorithm), "Checksum"+algorithm)
		}
		if output := s.runAWS("s3", "sync", s.getTreePath(promotedPrefix), s.getURL(promotedPrefix), "--size-only"); output != "" {
			s.t.Errorf("a repeated sync transferred files:\n%s", output)
		}
	},
}

func (s *session) runBoto3(arguments ...string) {
	s.t.Helper()
	s.runProgram(nil, "python3", append([]string{filepath.Join("testdata", "boto3_client.py"), s.bucket}, arguments...)...)
}

var boto3 = client{
	createBucket: func(s *session) { s.runBoto3("create_bucket") },
	uploadTree:   func(s *session, directory, prefix string) { s.runBoto3("upload_tree", directory, prefix) },
	downloadTree: func(s *session, prefix, directory string) { s.runBoto3("download_tree", prefix, directory) },
	deleteBucket: func(s *session) { s.runBoto3("delete_bucket") },
	useFeatures:  func(s *session) { s.runBoto3("use_features") },
}

func (s *session) runRclone(arguments ...string) string {
	s.t.Helper()
	// rclone cannot start if AWS_CA_BUNDLE is set. It reads SSL_CERT_FILE.
	environment := []string{
		"AWS_CA_BUNDLE=", "RCLONE_CONFIG_S3_TYPE=s3", "RCLONE_CONFIG_S3_PROVIDER=Other",
		"RCLONE_CONFIG_S3_ENV_AUTH=true", "RCLONE_CONFIG_S3_ENDPOINT=" + s.endpoint,
	}
	return s.runProgram(environment, "rclone", arguments...)
}

var rclone = client{
	createBucket: func(s *session) { s.runRclone("mkdir", s.getURL()) },
	uploadTree:   func(s *session, directory, prefix string) { s.runRclone("sync", directory, s.getURL(prefix)) },
	downloadTree: func(s *session, prefix, directory string) {
		s.runRclone("check", s.getTreePath(prefix), s.getURL(prefix))
		s.runRclone("sync", s.getURL(prefix), directory)
	},
	deleteBucket: func(s *session) { s.runRclone("purge", s.getURL()) },
	useFeatures: func(s *session) {
		s.runRclone("copyto", s.getURL(promotedPrefix, smallFile), s.getURL("copy"))
		s.runRclone("copyto", "--header-upload", "X-Amz-Meta-Title: a  b\u00a0c\td", s.getTreePath(promotedPrefix, smallFile), s.getURL("spaces"))
		s.runRclone("touch", "--timestamp", "2020-02-03T04:05:06", s.getURL("copy"))
		s.expectSubstring(s.runRclone("lsjson", s.getURL("copy")), "2020-02-0")
		s.expectDownload(s.runRclone("link", "--expire", "1h", s.getURL("copy")))
		s.runRclone("copy", "--s3-upload-cutoff", "5M", s.getTreePath(promotedPrefix), s.getURL("multipart"))
		s.runRclone("check", "--download", s.getTreePath(promotedPrefix), s.getURL("multipart"))
	},
}

func (s *session) runS3cmd(arguments ...string) string {
	s.t.Helper()
	scheme, host, _ := strings.Cut(s.endpoint, "://")
	settings := fmt.Sprintf("[default]\nhost_base = %s\nhost_bucket = %[1]s\nuse_https = %t\n", host, scheme == "https")
	s.requireNoError(os.WriteFile(filepath.Join(s.home, ".s3cfg"), []byte(settings), 0o600))
	return s.runProgram(nil, "s3cmd", arguments...)
}

var s3cmd = client{
	createBucket: func(s *session) { s.runS3cmd("mb", s.getURL()) },
	uploadTree:   func(s *session, directory, prefix string) { s.runS3cmd("sync", directory+"/", s.getURL(prefix, "")) },
	downloadTree: func(s *session, prefix, directory string) { s.runS3cmd("sync", s.getURL(prefix, ""), directory+"/") },
	deleteBucket: func(s *session) { s.runS3cmd("rb", "--recursive", "--force", s.getURL()) },
	useFeatures: func(s *session) {
		s.runS3cmd("cp", s.getURL(promotedPrefix, smallFile), s.getURL("copy"))
		s.runS3cmd("setacl", "--acl-public", s.getURL("copy"))
		s.runS3cmd("modify", "--add-header", "x-amz-meta-album:summer", s.getURL("copy"))
		s.runS3cmd("settagging", s.getURL("copy"), "year=2024")
		s.expectSubstring(s.runS3cmd("gettagging", s.getURL("copy")), "2024")
		s.expectSubstring(s.runS3cmd("info", s.getURL("copy")), "summer")
		s.expectSubstring(s.runS3cmd("info", s.getURL()), "FULL_CONTROL")
		s.expectDownload(s.endpoint + "/" + s.bucket + "/copy")
		// s3cmd prints http:// unless signurl_use_https is set.
		_, target, _ := strings.Cut(s.runS3cmd("signurl", s.getURL(promotedPrefix, smallFile), "+600"), "/"+s.bucket)
		s.expectDownload(s.endpoint + "/" + s.bucket + target)
	},
}

// runMC rewrites s3:// URLs to paths under the alias "store".
func (s *session) runMC(arguments ...string) string {
	s.t.Helper()
	for index := range arguments {
		arguments[index] = strings.Replace(arguments[index], "s3://", "store/", 1)
	}
	return s.runProgram([]string{"MC_UPDATE=off"}, "mc", arguments...)
}

var mc = client{
	createBucket: func(s *session) {
		root := s.cluster.GetConfig().Root
		s.runMC("alias", "set", "store", s.endpoint, root.AccessKey, root.SecretKey)
		s.runMC("mb", s.getURL())
	},
	uploadTree:   func(s *session, directory, prefix string) { s.runMC("mirror", directory, s.getURL(prefix)) },
	downloadTree: func(s *session, prefix, directory string) { s.runMC("mirror", s.getURL(prefix), directory) },
	deleteBucket: func(s *session) { s.runMC("rb", "--force", s.getURL()) },
	useFeatures: func(s *session) {
		s.runMC("cp", s.getURL(promotedPrefix, smallFile), s.getURL("copy"))
		s.runMC("tag", "set", s.getURL("copy"), "album=summer")
		s.expectSubstring(s.runMC("tag", "list", s.getURL("copy")), "summer")
		s.expectSubstring(s.runMC("stat", s.getURL("copy")), "ETag")
		s.expectDownload(regexp.MustCompile(`http\S+X-Amz-Signature=\w+`).FindString(s.runMC("share", "download", s.getURL("copy"))))
		s.runMC("tag", "set", s.getURL(), "team=media")
		s.expectSubstring(s.runMC("tag", "list", s.getURL()), "media")
		s.expectSubstring(s.runMC("--json", "watch", s.getURL()), "`Watch` is not supported")
		s.runMC("mv", s.getURL("copy"), s.getURL("moved"))
		s.runMC("rm", s.getURL("moved"))
		if output := s.runMC("diff", s.getTreePath(promotedPrefix), s.getURL(promotedPrefix)); output != "" {
			s.t.Errorf("mc diff reports differences:\n%s", output)
		}
	},
}

func (s *session) runRestic(arguments ...string) {
	s.t.Helper()
	_, err := s.tryRestic(arguments...)
	s.requireNoError(err)
}

func (s *session) tryRestic(arguments ...string) (string, error) {
	return s.tryProgram([]string{"RESTIC_REPOSITORY=s3:" + s.endpoint + "/" + s.bucket, "RESTIC_PASSWORD=test"}, "restic", arguments...)
}

var restic = client{
	createBucket: func(s *session) { s.runRestic("init") },
	uploadTree:   func(s *session, directory, prefix string) { s.runRestic("backup", "--tag", prefix, directory) },
	downloadTree: func(s *session, prefix, directory string) {
		s.runRestic("check", "--read-data")
		s.runRestic("restore", "--tag", prefix, "latest:"+s.getTreePath(prefix), "--target", directory)
	},
	useFeatures: func(s *session) { s.runRestic("check") },
}
