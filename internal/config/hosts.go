package config

import (
	"cmp"
	"fmt"
	"net"
	"net/netip"
	"regexp"
	"strconv"
	"strings"
	"unicode"

	"github.com/epochstore/epochstore/internal/topology"
)

// DefaultPort is the S3 port of a host that names none.
const DefaultPort = 9000

var (
	hostNamePattern = regexp.MustCompile(`^\w([\w.-]*[\w.])?$`)
	lineEndPattern  = regexp.MustCompile(`\r\n?|\n`)
)

func isHost(host string) bool {
	_, err := netip.ParseAddr(host)
	return err == nil || hostNamePattern.MatchString(host)
}

// NewNode returns a node that serves S3 on port, its peers on port+1 and the console on port+2.
func NewNode(id topology.NodeID, host string, port int, failureDomain string) Node {
	node := Node{
		Name:          id,
		FailureDomain: failureDomain,
		PeerAddress:   net.JoinHostPort(host, strconv.Itoa(port+1)),
		AdminAddress:  net.JoinHostPort(host, strconv.Itoa(port+2)),
	}
	if id.GetSite() != topology.Witness {
		node.S3Address = net.JoinHostPort(host, strconv.Itoa(port))
	}
	return node
}

// LoadHosts reads a host list. Each line is "SITE HOST[:PORT] [FAILURE_DOMAIN] [listen=HOST[:PORT]]",
// separated by white space, commas or semicolons, and "#" starts a comment.
// Nodes are numbered in the order of their lines.
func LoadHosts(path string) ([]Node, error) {
	text, err := readText(path)
	if err != nil {
		return nil, fmt.Errorf("read the host list: %w", err)
	}
	var nodes []Node
	nodeCounts := map[topology.Site]int{}
	for index, line := range lineEndPattern.Split(string(text), -1) {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.FieldsFunc(line, func(r rune) bool { return strings.ContainsRune(`,;"`, r) || unicode.IsSpace(r) })
		if len(fields) == 0 {
			continue
		}
		node, err := parseHost(fields, nodeCounts)
		if err != nil {
			return nil, fmt.Errorf("%s: line %d: %w", path, index+1, err)
		}
		nodeCounts[node.Name.GetSite()]++
		nodes = append(nodes, node)
	}
	if len(nodes) == 0 {
		return nil, fmt.Errorf("%s lists no host", path)
	}
	return nodes, nil
}

func parseHost(fields []string, nodeCounts map[topology.Site]int) (Node, error) {
	listen, hasListen := strings.CutPrefix(fields[len(fields)-1], "listen=")
	if hasListen {
		fields = fields[:len(fields)-1]
	}
	if len(fields) < 2 || len(fields) > 3 {
		return Node{}, fmt.Errorf("found %d fields, expected SITE HOST[:PORT] [FAILURE_DOMAIN] [listen=HOST[:PORT]]", len(fields))
	}
	site, err := topology.ParseSite(strings.ToLower(fields[0]))
	if err != nil {
		return Node{}, err
	}
	host, port, err := parseHostPort(fields[1])
	if err != nil {
		return Node{}, err
	}
	// Case is ignored, so that "Rack1" and "rack1" cannot pass for two failure domains.
	failureDomain := strings.ToLower(strings.Join(fields[2:], ""))
	node := NewNode(topology.NewNodeID(site, nodeCounts[site]), host, cmp.Or(port, DefaultPort), cmp.Or(failureDomain, host))
	if hasListen {
		node.Listen = listen
		_, _, err = parseHostPort(listen)
	}
	return node, err
}

// parseHostPort parses HOST[:PORT]. It returns the host in lower case, and zero for a missing port.
func parseHostPort(text string) (host string, port int, err error) {
	host = strings.ToLower(text)
	if isHost(host) {
		return host, 0, nil
	}
	if !isHostPort(host) {
		return "", 0, fmt.Errorf("%q is not HOST or HOST:PORT", text)
	}
	host, portText, _ := net.SplitHostPort(host)
	port, err = strconv.Atoi(portText)
	return host, port, err
}
