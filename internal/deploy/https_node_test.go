//go:build interop

package deploy

import (
	"bufio"
	"crypto/tls"
	"io"
	"log"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
)

const plainHealthCheck = "GET /_epochstore/health/primary "

// nodeTLS holds the certificate of every mock node that serves HTTPS.
var nodeTLS = sync.OnceValue(func() *tls.Config {
	server := httptest.NewTLSServer(nil)
	defer server.Close()
	return server.TLS
})

// startHTTPSServer starts a server that, like a node, answers only the health check without TLS. It calls
// beforeConnection once the first byte of a connection has shown which protocol it uses.
func startHTTPSServer(handler http.Handler, beforeConnection func(usesTLS bool)) *httptest.Server {
	server := httptest.NewUnstartedServer(handler)
	server.Listener = optionalTLSListener{server.Listener, beforeConnection}
	server.Config.ErrorLog = log.New(io.Discard, "", 0) // HAProxy resets the connections of its checks.
	server.Start()
	server.TLS = nodeTLS()
	return server
}

type optionalTLSListener struct {
	net.Listener
	beforeConnection func(usesTLS bool)
}

func (l optionalTLSListener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return &optionalTLSConnection{Conn: socket, getStream: sync.OnceValue(func() net.Conn {
		const handshakeRecordType = 22
		buffered := bufferedConnection{socket, bufio.NewReader(socket)}
		first, err := buffered.reader.Peek(1)
		usesTLS := err == nil && first[0] == handshakeRecordType
		l.beforeConnection(usesTLS)
		if start, _ := buffered.reader.Peek(len(plainHealthCheck)); string(start) == plainHealthCheck {
			return buffered
		}
		return tls.Server(buffered, nodeTLS())
	})}, nil
}

type optionalTLSConnection struct {
	net.Conn
	getStream func() net.Conn
}

func (c *optionalTLSConnection) Read(buffer []byte) (int, error) { return c.getStream().Read(buffer) }
func (c *optionalTLSConnection) Write(data []byte) (int, error)  { return c.getStream().Write(data) }

type bufferedConnection struct {
	net.Conn
	reader *bufio.Reader
}

func (c bufferedConnection) Read(buffer []byte) (int, error) { return c.reader.Read(buffer) }
