//go:build interop

package interop

import (
	"os"
	"path/filepath"
)

func (s *session) runJavaScript(arguments ...string) {
	s.t.Helper()
	environment := []string{"NODE_PATH=" + os.Getenv("NODE_PATH"), "NODE_EXTRA_CA_CERTS=" + s.cluster.GetAuthorityPath()}
	s.runProgram(environment, "node", append([]string{filepath.Join("testdata", "javascript_client.cjs"), s.bucket}, arguments...)...)
}

var javaScriptSDK = client{
	createBucket: func(s *session) { s.runJavaScript("createBucket") },
	uploadTree:   func(s *session, directory, prefix string) { s.runJavaScript("uploadTree", directory, prefix) },
	downloadTree: func(s *session, prefix, directory string) { s.runJavaScript("downloadTree", prefix, directory) },
	deleteBucket: func(s *session) { s.runJavaScript("deleteBucket") },
	useFeatures:  func(s *session) { s.runJavaScript("useFeatures") },
}
