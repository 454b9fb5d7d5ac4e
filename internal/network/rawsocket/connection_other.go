//go:build !linux

package rawsocket

import "net"

// Wrap returns inner: only Linux has a stable interface for raw system calls.
func Wrap(inner net.Conn) net.Conn { return inner }
