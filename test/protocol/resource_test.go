//go:build long

package protocol

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"regexp"
	"runtime"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

// The test stores three copies, so the largest object, 5368709120 bytes, needs 16 GB of disk.
var objectSize = flag.Int64("object-size", 1<<30, "bytes that TestLargeObjectNeedsBoundedMemory transfers")

const maxNodeMemory = 512 << 20

// readPeakMemory returns the highest resident set size that a node has had.
func readPeakMemory(t *testing.T, cluster *testcluster.Cluster, id topology.NodeID) int {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("the test reads /proc")
	}
	status, err := os.ReadFile(fmt.Sprintf("/proc/%d/status", cluster.GetPID(id)))
	cluster.RequireNoError(err)
	kibibytes, err := strconv.Atoi(string(regexp.MustCompile(`VmHWM:\s*(\d+)`).FindSubmatch(status)[1]))
	cluster.RequireNoError(err)
	return kibibytes << 10
}

func checkPeakMemory(t *testing.T, cluster *testcluster.Cluster, stage string) {
	t.Helper()
	for _, id := range cluster.ListNodes(topology.ClusterA) {
		peak := readPeakMemory(t, cluster, id)
		if t.Logf("%s: peak memory of %s is %d MiB", stage, id, peak>>20); peak > maxNodeMemory {
			t.Errorf("%s: peak memory of %s exceeds %d MiB", stage, id, maxNodeMemory>>20)
		}
	}
}

func TestLargeObjectNeedsBoundedMemory(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	c := newClient(t, cluster)
	c.http.Timeout = 10 * time.Minute
	cluster.CutLink()
	for _, size := range []int64{*objectSize / 16, *objectSize} {
		sent, received := crc32.NewIEEE(), crc32.NewIEEE()
		upload := c.newRequest("PUT", "video", io.TeeReader(io.LimitReader(rand.NewChaCha8([32]byte{}), size), sent))
		upload.ContentLength = size
		start := time.Now()
		c.sendRequest(c.signRequest(upload, "UNSIGNED-PAYLOAD")).expectStatus(200)
		uploadDuration := time.Since(start)

		reply, err := c.http.Do(c.signRequest(c.newRequest("GET", "video", nil), "UNSIGNED-PAYLOAD"))
		cluster.RequireNoError(err)
		count, err := io.Copy(received, reply.Body)
		_ = reply.Body.Close()
		if err != nil || count != size || received.Sum32() != sent.Sum32() {
			t.Fatalf("downloaded %d bytes with CRC %x and error %v, expected %d bytes with CRC %x", count, received.Sum32(), err, size, sent.Sum32())
		}
		t.Logf("%d MiB: upload took %v, download %v", size>>20, uploadDuration, time.Since(start)-uploadDuration)
		checkPeakMemory(t, cluster, fmt.Sprintf("after %d MiB", size>>20))
	}
}

// TestStalledClientsCannotExhaustNode stalls hundreds of clients at every stage
// of a request. Small requests must work meanwhile, and large ones again once
// the node has dropped the stalled clients.
func TestStalledClientsCannotExhaustNode(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	c := newClient(t, cluster)
	large := generateContent(16 * object.ChunkSize)
	c.putObject("large", large)
	c.putObject("inline", generateContent(object.ChunkSize), "x-amz-acl", "public-read")

	var senders []net.Conn
	for range 200 {
		upload := c.sendHead("PUT", "stalled", int64(len(large)))
		c.writeRaw(upload, large[:20_000])
		senders = append(senders, upload, c.sendRaw(""), c.sendRaw("GET / HTTP/1.1\r\nHost: "), c.sendHead("PUT", "stalled", 100))
		c.sendHead("GET", "large", 0)
	}
	for range 600 { // Enough responses to fill the socket buffers.
		c.sendRaw(strings.Repeat("GET /"+c.bucket+"/inline HTTP/1.1\r\nHost: host\r\n\r\n", 8))
	}
	for range 200 {
		c.putObject("small", "content")
		c.expectObject("small", "content")
	}

	for index, connection := range senders {
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("stalled connection %d is still open after %v", index, testcluster.Timeout)
		}
	}
	cluster.WaitUntil("large transfers are admitted again", func() bool {
		return c.send("PUT", "copy", large).status == 200 && c.send("GET", "copy", "").body == large && c.send("GET", "inline", "").status == 200
	})
	c.expectNoObject("stalled")
	checkPeakMemory(t, cluster, "after the stall")
}
