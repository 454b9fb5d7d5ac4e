package s3

import (
	"net/netip"
	"slices"
	"strings"
)

const forwardedForHeader = "x-forwarded-for"

// findSourceAddress returns the address of the client: the last one in forwardedFor and peer that is
// not a trusted proxy. It returns the zero address if peer may be a proxy that is not trusted.
func findSourceAddress(peer, forwardedFor string, trustedProxies []netip.Prefix) netip.Addr {
	address := parseAddress(peer)
	isTrusted := func() bool {
		return slices.ContainsFunc(trustedProxies, func(proxies netip.Prefix) bool { return proxies.Contains(address) })
	}
	switch {
	case trustedProxies == nil, forwardedFor != "" && !isTrusted():
		return netip.Addr{}
	case forwardedFor == "":
		return address
	}
	for _, entry := range slices.Backward(strings.Split(forwardedFor, ",")) {
		if address = parseAddress(entry); !isTrusted() {
			break
		}
	}
	return address
}

// parseAddress returns the zero address if text is invalid.
func parseAddress(text string) netip.Addr {
	address, _ := netip.ParseAddr(strings.TrimSpace(text))
	return address.Unmap().WithZone("")
}
