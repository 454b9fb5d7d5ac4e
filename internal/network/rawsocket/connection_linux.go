package rawsocket

import (
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"syscall"
	"unsafe"
)

// maxTransferSize bounds one system call, which the runtime cannot preempt.
const maxTransferSize = 256 << 10

// Wrap returns a connection that behaves as inner does. It returns inner itself
// unless that is a *net.TCPConn.
func Wrap(inner net.Conn) net.Conn {
	tcp, isTCP := inner.(*net.TCPConn)
	if !isTCP {
		return inner
	}
	raw, err := tcp.SyscallConn()
	if err != nil {
		return inner
	}
	c := &connection{TCPConn: tcp, raw: raw}
	c.reading.attempt = func(descriptor uintptr) bool { return c.reading.call(syscall.SYS_RECVFROM, descriptor, 0) }
	c.writing.attempt = func(descriptor uintptr) bool {
		return c.writing.call(syscall.SYS_SENDTO, descriptor, syscall.MSG_NOSIGNAL)
	}
	return c
}

type connection struct {
	*net.TCPConn
	raw              syscall.RawConn
	reading, writing transfer
}

// transfer holds the arguments and results of one direction's system call, so
// that the callback of syscall.RawConn is allocated only once.
type transfer struct {
	mutex   sync.Mutex
	attempt func(descriptor uintptr) bool
	buffer  []byte
	size    int
	errno   syscall.Errno
}

// call reports false if the socket is not ready.
func (t *transfer) call(number, descriptor, flags uintptr) bool {
	for {
		size, _, errno := syscall.RawSyscall6(number, descriptor,
			uintptr(unsafe.Pointer(unsafe.SliceData(t.buffer))), uintptr(min(len(t.buffer), maxTransferSize)), flags, 0, 0)
		if errno != syscall.EINTR {
			t.size, t.errno = int(size), errno
			return errno != syscall.EAGAIN
		}
	}
}

func (c *connection) Read(buffer []byte) (int, error) {
	if len(buffer) == 0 {
		return 0, nil
	}
	t := &c.reading
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.buffer = buffer
	err := c.raw.Read(t.attempt)
	t.buffer = nil
	switch {
	case err != nil || t.errno != 0:
		return 0, c.wrapError("read", err, t.errno)
	case t.size == 0:
		return 0, io.EOF
	}
	return t.size, nil
}

func (c *connection) Write(data []byte) (written int, err error) {
	t := &c.writing
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for written < len(data) {
		t.buffer = data[written:]
		err := c.raw.Write(t.attempt)
		t.buffer = nil
		if err != nil || t.errno != 0 {
			return written, c.wrapError("write", err, t.errno)
		}
		written += t.size
	}
	return written, nil
}

// wrapError returns the error that the net package would: the poller's, else errno.
func (c *connection) wrapError(operation string, pollError error, errno syscall.Errno) error {
	cause := os.NewSyscallError(operation, errno)
	if pollError != nil {
		cause = errors.Unwrap(pollError)
	}
	return &net.OpError{Op: operation, Net: "tcp", Source: c.LocalAddr(), Addr: c.RemoteAddr(), Err: cause}
}
