package s3

import (
	"errors"
	"os"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/s3/s3error"
	"github.com/epochstore/epochstore/internal/testutil/require"
)

// operationIDPattern matches the parameter with which only some SDKs name an operation.
var operationIDPattern = regexp.MustCompile(`x-id=\w+&?`)

// checkModelOperation requires the request of the named operation to reach that operation, or to get 501 if it is not served.
func checkModelOperation(t *testing.T, name, line, headers string) {
	t.Helper()
	r, err := routeRequest(formatHead(line, "host", headers))
	if slices.Contains(ListOperationNames(), name) {
		if err != nil || r.operation.name != name {
			t.Errorf("%s reaches %+v with error %v, expected %s", line, r.operation, err, name)
		}
		return
	}
	if err == nil {
		t.Errorf("%s is %s, but %s answers it", line, name, r.operation.name)
	} else if protocolError, ok := errors.AsType[*s3error.Error](err); !ok || protocolError.Code != s3error.NotImplemented {
		t.Errorf("%s is %s and fails with %v, expected NotImplemented", line, name, err)
	}
}

func TestEveryOperationOfTheS3ModelIsServedOrRefused(t *testing.T) {
	var names []string
	for line := range strings.Lines(string(require.Value(os.ReadFile("testdata/operations.txt")))) {
		if strings.HasPrefix(line, "#") {
			continue
		}
		fields := strings.Fields(line)
		name, requestLine, headers := fields[0], fields[1]+" "+fields[2], ""
		for _, header := range fields[3:] {
			headers += header + ": photos/source\r\n"
		}
		names = append(names, name)
		checkModelOperation(t, name, requestLine, headers)
		if name != "ListDirectoryBuckets" { // Without x-id, its request is that of ListBuckets.
			checkModelOperation(t, name, operationIDPattern.ReplaceAllString(requestLine, ""), headers)
		}
	}
	for _, name := range ListOperationNames() {
		if !slices.Contains(names, name) && name != "PostObject" && name != "PurgePrefix" && name != "ListChanges" {
			t.Errorf("operation %s is not in the model", name)
		}
	}
}

func TestReadIgnoresAWebPagesOwnParameters(t *testing.T) {
	checkModelOperation(t, "GetObject", "GET /photos/key?part=2&x-id=17", "")
}

func TestOperationThatIsNewerThanTheModelIsRefusedByItsID(t *testing.T) {
	checkModelOperation(t, "GetObjectPreview", "GET /photos/key?preview&x-id=GetObjectPreview", "")
}

func TestOperationThatIsNewerThanTheModelIsRefusedByItsSubresource(t *testing.T) {
	const sdkHeader = "amz-sdk-invocation-id: 1\r\n"
	for _, line := range []string{"GET /photos/key?preview", "HEAD /photos/key?preview=", "GET /photos?preview", "GET /?preview"} {
		checkModelOperation(t, "GetPreview", line, sdkHeader)
	}
	checkModelOperation(t, "GetObject", "GET /photos/key?download", "")
	checkModelOperation(t, "GetObject", "GET /photos/key?v=2", sdkHeader)
	checkModelOperation(t, "ListObjects", "GET /photos?prefix=&delimiter=&start-after=", sdkHeader)
}
