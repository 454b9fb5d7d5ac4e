package monitoring

import (
	"fmt"
	"net/http"
	"net/url"
	"os"
	"regexp"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/topology"
)

func TestAdminAddress(t *testing.T) {
	f := startFixture(t)
	f.uploadObjects(clusterA, 3, "body")
	f.WaitUntilDrained()
	file, a0 := f.GetConfig(), topology.NewNodeID(clusterA, 0)

	witness := topology.NewNodeID(topology.Witness, 0)
	f.requireContains(strings.Join(f.GetEnvironment(), " "),
		"EPOCHSTORE_CONSOLE_URL=http://"+f.getAdminURL(witness, "").Host, "EPOCHSTORE_CONSOLE_PASSWORD="+file.Console.Password)
	for _, id := range []topology.NodeID{a0, witness} {
		for _, path := range []string{"/", "/assets/main.js", "/api/status", "/api/drains/1", "/metrics", "/debug/pprof/heap"} {
			address := f.getAdminURL(id, path)
			status, body := f.fetchPage(address)
			if status != http.StatusOK || strings.Contains(body, file.Root.SecretKey) || strings.Contains(body, file.Console.Password) {
				t.Errorf("%s of %s returned status %d, expected 200 and no secret:\n%s", path, id, status, body)
			}
			for _, address.User = range []*url.Userinfo{nil, url.UserPassword("admin", "wrong"), url.UserPassword("other", file.Console.Password)} {
				if status, _ := f.fetchPage(address); status != http.StatusUnauthorized {
					t.Errorf("%s of %s returned status %d to user %q, expected 401", path, id, status, address.User.Username())
				}
			}
		}
	}

	f.readObject(clusterA, "key0")
	f.KillNode(topology.NewNodeID(clusterB, 2)) // Only a deployment with a problem exports epochstore_problem.
	var metrics string
	f.WaitUntil("node a0 leads a shard", func() bool {
		_, metrics = f.fetchPage(f.getAdminURL(a0, "/metrics"))
		return strings.Contains(metrics, "epochstore_shard_backlog_objects{")
	})
	f.requireContains(metrics,
		`epochstore_epoch{node="a0",site="a"} 1`,
		`epochstore_s3_requests_total{node="a0",operation="PutObject",result="success",site="a"} 3`,
		`epochstore_s3_request_duration_seconds_count{node="a0",operation="PutObject",site="a"} 3`,
		fmt.Sprintf(`epochstore_shards{node="a0",site="a"} %d`, file.ShardCount))
	for _, path := range []string{"../../deploy/alerts.yml", "../../docs/monitoring.md"} {
		content, err := os.ReadFile(path)
		f.RequireNoError(err)
		for _, name := range regexp.MustCompile(`epochstore_\w+`).FindAllString(string(content), -1) {
			if !strings.Contains(metrics, "\n"+name+"{") && !strings.Contains(metrics, "# TYPE "+name+" ") {
				t.Errorf("%s names the metric %s, which no node exports", path, name)
			}
		}
	}
}
