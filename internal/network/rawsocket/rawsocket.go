// Package rawsocket reads and writes TCP connections without telling the Go
// scheduler about the system call.
//
// The net package announces every read and write as a call that may block. In a
// process that often goes idle, each announcement wakes the runtime's monitor
// thread, which then polls every 20 µs. Those wake-ups cost more than the I/O
// (journal/transport.md). Go's sockets are non-blocking, so the announcement can
// be left out; waiting, deadlines and Close still go through the runtime's poller.
package rawsocket

import "net"

// WrapListener returns a listener that applies Wrap to each accepted connection, and implements
// syscall.Conn. It returns inner itself unless that is a *net.TCPListener.
func WrapListener(inner net.Listener) net.Listener {
	if tcp, isTCP := inner.(*net.TCPListener); isTCP {
		return listener{tcp}
	}
	return inner
}

type listener struct{ *net.TCPListener }

func (l listener) Accept() (net.Conn, error) {
	accepted, err := l.TCPListener.Accept()
	if err != nil {
		return nil, err
	}
	return Wrap(accepted), nil
}
