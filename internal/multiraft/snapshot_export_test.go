package multiraft

import (
	"strings"
	"testing"
	"time"
)

// A mutex in place of the wait would stop virtual time, so that the request never ends.
func TestExpiredExportWaitsForItsRequestInVirtualTime(t *testing.T) {
	runCluster(t, 0, threeNodes, func(c *testCluster) {
		c.write(1)
		c.verify(threeNodes...)
		host := c.getHost(node0)
		reply, err := host.openExport(appendUvarints(nil, 0))
		c.check(err)
		defer host.exports.beginRequest((&decoder{remaining: reply}).readUvarint()).requests.Done()
		time.Sleep(2 * exportTimeout)
		if _, err := host.readExport(reply); err == nil || !strings.Contains(err.Error(), "has expired") {
			t.Errorf("readExport returned %v, expected an expired export", err)
		}
	})
}
