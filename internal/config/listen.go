package config

import "net"

// ListenAddresses holds the local addresses of a node's three ports.
type ListenAddresses struct {
	S3, Peer, Admin string
}

// GetListenAddresses returns the node's advertised addresses with the host, and
// the ports if it has one, of its listen setting, which Validate has checked.
func (n Node) GetListenAddresses() ListenAddresses {
	if n.Listen == "" {
		return ListenAddresses{S3: n.S3Address, Peer: n.PeerAddress, Admin: n.AdminAddress}
	}
	host, port, _ := parseHostPort(n.Listen)
	if port != 0 {
		return NewNode(n.Name, host, port, n.FailureDomain).GetListenAddresses()
	}
	replaceHost := func(address string) string {
		_, port, _ := net.SplitHostPort(address)
		return net.JoinHostPort(host, port)
	}
	return ListenAddresses{S3: replaceHost(n.S3Address), Peer: replaceHost(n.PeerAddress), Admin: replaceHost(n.AdminAddress)}
}
