//go:build interop

package deploy

import (
	"bufio"
	"encoding/pem"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/epochstore/epochstore/internal/config"
	"github.com/epochstore/epochstore/internal/tools/require"
	"github.com/epochstore/epochstore/internal/topology"
)

var acceptRequest = http.HandlerFunc(func(http.ResponseWriter, *http.Request) {})

// startHAProxy runs the generated configuration, after replacements, in front of node. It returns HAProxy's address.
func startHAProxy(t *testing.T, node *httptest.Server, settings config.S3, replacements ...string) string {
	return startHAProxyWithNodes(t, []*httptest.Server{node}, settings, replacements...)
}

func startHAProxyWithNodes(t *testing.T, nodes []*httptest.Server, settings config.S3, replacements ...string) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	socket, err := listener.(*net.TCPListener).File()
	require.NoError(t, err)
	defer socket.Close()

	directory := t.TempDir()
	settings.LoadBalancerAddress = "fd@3"
	file := &config.File{S3: settings}
	for index, node := range nodes {
		t.Cleanup(node.Close)
		file.Nodes = append(file.Nodes, config.Node{Name: topology.NewNodeID(topology.ClusterA, index), S3Address: node.Listener.Addr().String()})
	}
	require.NoError(t, WriteFiles(file, directory))
	edits := strings.NewReplacer(append(replacements, "user haproxy", "", "group haproxy", "")...)
	path := filepath.Join(directory, HAProxyFileName)
	require.NoError(t, os.WriteFile(path, []byte(edits.Replace(readFile(t, directory, HAProxyFileName))), 0o600))
	command := exec.CommandContext(t.Context(), "haproxy", "-db", "-f", path)
	command.ExtraFiles, command.Stderr = []*os.File{socket}, t.Output()
	require.NoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() })
	return listener.Addr().String()
}

// expectStatus sends a request without a body on a new connection, which stays open until the test ends.
func expectStatus(t *testing.T, address string, expected int, headLines ...string) {
	t.Helper()
	connection, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	require.NoError(t, connection.SetDeadline(time.Now().Add(20*time.Second)))
	_, err = fmt.Fprint(connection, strings.Join(headLines, "\r\n"), "\r\n\r\n")
	require.NoError(t, err)
	statusLine, err := bufio.NewReader(connection).ReadString('\n')
	if !strings.HasPrefix(statusLine, fmt.Sprint("HTTP/1.1 ", expected)) {
		t.Fatalf("%q got %q and error %v, expected status %d", headLines, statusLine, err, expected)
	}
}

func TestOnlyCopyOutlastsServerTimeout(t *testing.T) {
	slowNode := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		if request.Method == http.MethodPut {
			time.Sleep(2 * time.Second)
		}
	}))
	address := startHAProxy(t, slowNode, config.S3{}, "timeout server 60s", "timeout server 200ms")
	for header, expected := range map[string]int{"x-amz-copy-source": http.StatusOK, "x-amz-meta-title": http.StatusGatewayTimeout} {
		expectStatus(t, address, expected, "PUT /photos/copy HTTP/1.1", "Host: host", header+": photos/source")
	}
}

func TestProxyOpensNoTunnel(t *testing.T) {
	address := startHAProxy(t, httptest.NewServer(acceptRequest), config.S3{})
	expectStatus(t, address, http.StatusMethodNotAllowed, "CONNECT "+address+" HTTP/1.1", "Host: "+address)
}

func TestIdleClientsDoNotBlockOthers(t *testing.T) {
	address := startHAProxy(t, httptest.NewServer(acceptRequest), config.S3{})
	for range 4500 {
		expectStatus(t, address, http.StatusOK, "GET / HTTP/1.1", "Host: host")
	}
}

func TestHostHeaderDoesNotSelectCertificateName(t *testing.T) {
	node, authorityPath := httptest.NewTLSServer(acceptRequest), filepath.Join(t.TempDir(), "ca.crt")
	require.NoError(t, os.WriteFile(authorityPath, pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: node.Certificate().Raw}), 0o600))
	const defaultOfVersion33 = "\n    default-server sni req.hdr(host),field(1,:)"
	address := startHAProxy(t, node, config.S3{CertificateFile: "node.crt", Domain: node.Certificate().DNSNames[0]},
		"@system-ca", authorityPath, " ssl crt certificates/s3.crt alpn http/1.1", "", "mode http", "mode http"+defaultOfVersion33)
	expectStatus(t, address, http.StatusOK, "GET / HTTP/1.1", "Host: foreign.test")
}
