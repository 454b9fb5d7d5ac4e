//go:build long

package scenario

import (
	"bytes"
	"crypto/tls"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"

	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/topology"
)

func TestInitServerAndWitnessFormDeployment(t *testing.T) {
	n := newInstallation(t)
	n.runInit("--access-log-dir logs")
	n.requireFailure(`cd "$D"; epochstore init --hosts hosts --dir operator`, "already exists")
	n.requireFailure(`cd "$D"; epochstore server --config operator/epochstore.toml --node a7`, "no node named a7")
	n.startNodes()
	n.requireFailure(`cd "$D"; epochstore server --config a0/epochstore.toml --node a0`, "another process")

	// Only a0 and the operator have renewed certificates from here on.
	n.renewFirstNode()
	n.runLine(`epochstore failover --to b --config "$D/operator/epochstore.toml"`)
	const key = "line\nbreak\""
	client := testcluster.NewClient(t, n.file, n.file.GetEndpoints(clusterB)[0])
	n.requireNoError(client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))
	_, err := client.PutObject(t.Context(), bucket, key, strings.NewReader("body"), 4, minio.PutObjectOptions{})
	n.requireNoError(err)
	for _, process := range n.processes {
		n.requireNoError(process.Process.Signal(syscall.SIGTERM))
	}
	for id, process := range n.processes {
		if err := process.Wait(); err != nil {
			t.Errorf("node %s after SIGTERM: %v", id, err)
		}
	}

	var entry map[string]any
	n.requireNoError(json.Unmarshal([]byte(n.runLine(`tail -n 1 "$D/b0/logs/b0/access.log"`)), &entry))
	if entry["operation"] != "PutObject" || entry["key"] != key || entry["status"] != 200.0 || entry["received_bytes"] != 4.0 || entry["user"] == "" {
		t.Errorf("the access log ends with %v, expected the upload of %q", entry, key)
	}
}

// renewFirstNode requires the running node a0 to present its renewed certificates to peers and clients.
func (n *installation) renewFirstNode() {
	node := n.file.Nodes[0]
	n.runLine(`cd "$D"; epochstore certificates renew --config operator/epochstore.toml
		for name in ca a0 s3; do if cmp -s operator/certificates/$name.crt a0/certificates/$name.crt; then exit 1; fi; done`)
	n.copyFiles(node.Name)
	clientTLS, operatorError := n.file.LoadTLS(pki.Operator)
	peerTLS, peerError := n.file.LoadTLS(node.Name.String())
	s3TLS, s3Error := n.file.LoadS3TLS()
	n.requireNoError(errors.Join(operatorError, peerError, s3Error))
	for address, expected := range map[string]*tls.Config{node.PeerAddress: peerTLS, node.S3Address: s3TLS} {
		n.waitUntil(address+" presents its renewed certificate", func() bool {
			connection, err := tls.Dial("tcp", address, clientTLS)
			n.requireNoError(err)
			defer connection.Close()
			return connection.ConnectionState().PeerCertificates[0].Equal(expected.Certificates[0].Leaf)
		})
	}
}

func TestNodeListensOnOtherAddressAndSurvivesHangupAndClosedLog(t *testing.T) {
	n := newInstallation(t)
	address := fmt.Sprint("127.0.0.1:", n.sparePort)
	n.runLine(`cd "$D"; sed '1s/$/ listen=` + address + `/' hosts >edited; mv edited hosts`)
	n.runInit("")

	reader, writer, err := os.Pipe()
	n.requireNoError(err)
	process := n.newCommand(formatStartLine(n.file.Nodes[0].Name))
	process.Stderr = writer
	n.requireNoError(errors.Join(reader.Close(), process.Start(), writer.Close()))
	t.Cleanup(func() { _ = process.Process.Kill() })
	n.waitUntilHealthy("https://"+address, "live")
	n.requireNoError(process.Process.Signal(syscall.SIGHUP))
	n.waitUntilHealthy("https://"+address, "live")
	n.requireNoError(errors.Join(process.Process.Signal(syscall.SIGTERM), process.Wait()))
}

func TestSlowUploadFinishesAfterSIGTERM(t *testing.T) {
	const pieceSize, pieceCount = 64 << 10, 45
	n := newInstallation(t)
	n.runInit("")
	n.startNodes()
	endpoint, process := n.file.GetEndpoints(clusterA)[0], n.processes[topology.NewNodeID(clusterA, 0)]
	n.waitUntilHealthy(endpoint, "primary")
	client := testcluster.NewClient(t, n.file, endpoint)
	n.requireNoError(client.MakeBucket(t.Context(), bucket, minio.MakeBucketOptions{}))

	body, writer := io.Pipe()
	defer body.Close()
	go func() {
		var err error
		for index := 0; index < pieceCount && err == nil; index++ {
			if _, err = writer.Write(bytes.Repeat([]byte{byte(index)}, pieceSize)); index == 5 {
				err = process.Process.Signal(syscall.SIGTERM)
			}
			time.Sleep(time.Second)
		}
		writer.CloseWithError(err)
	}()
	_, err := client.PutObject(t.Context(), bucket, "video", body, pieceSize*pieceCount, minio.PutObjectOptions{})
	n.requireNoError(err)
	n.requireNoError(process.Wait())
}
