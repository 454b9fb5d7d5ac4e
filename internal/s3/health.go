package s3

import (
	"bytes"
	"io"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/s3/s3error"
)

// plainHealthCheck starts the only request that an HTTPS port answers without TLS. A load balancer that needed
// a handshake for each check would take a node without spare processor time for a dead one.
const plainHealthCheck = "GET " + healthPathPrefix + "primary "

func (r *request) answerHealthCheck(check string) error {
	cluster := r.server.options.Node.GetSite()
	health := r.server.control.GetConfiguration().Clusters[cluster].Health
	switch unavailable := health.UnavailableShards; {
	case !r.http.IsGet() && !r.http.IsHead() && !r.http.IsOptions():
		// A 200 for CONNECT would open a tunnel through a proxy, in which the client sets X-Forwarded-For.
		return newMethodError(r.Method)
	case check != "live" && check != "primary" && check != "shards":
		return s3error.New(s3error.NoSuchKey, "The health checks are %slive, %[1]sprimary and %[1]sshards.", healthPathPrefix)
	case check == "shards" && len(unavailable) > 0:
		// The primary check still passes, so that a load balancer keeps the other shards in service.
		return s3error.New(s3error.ServiceUnavailable, "Shards %v of cluster %s are unavailable.", unavailable, cluster)
	case check == "primary":
		if err := r.server.checkPrimaryHealth(); err != nil {
			return err
		}
	}
	r.http.SuccessString("text/plain", check+"\n")
	return nil
}

// checkPrimaryHealth returns nil if a load balancer should send requests to the node.
func (s *Server) checkPrimaryHealth() error {
	node := s.options.Node
	if s.isShuttingDown.Load() || !s.control.IsPrimary() {
		return control.ErrNotPrimary
	}
	if health := s.control.GetConfiguration().Clusters[node.GetSite()].Health; health.GetSymptom(node) != "" {
		return s3error.New(s3error.ServiceUnavailable, "Node %s is much slower than the rest of its cluster.", node)
	}
	return nil
}

// Read answers a plainHealthCheck that arrives in place of a TLS handshake, and then reports the end of the input.
func (c *clientConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	checkHealth := c.checkHealth
	if checkHealth == nil {
		return count, err
	}
	c.checkHealth = nil
	if !bytes.HasPrefix(buffer[:count], []byte(plainHealthCheck)) {
		return count, err
	}
	status := "200 OK"
	if checkHealth() != nil {
		status = "503 Service Unavailable"
	}
	if _, err := io.WriteString(c, "HTTP/1.1 "+status+"\r\nContent-Length: 0\r\nConnection: close\r\n\r\n"); err != nil {
		return 0, err
	}
	return 0, io.EOF
}
