package node

import (
	"context"
	"fmt"
	"path/filepath"
	"sync"

	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/s3/accesslog"
)

func (n *Node) serveS3() error {
	file := n.options.Config
	accessLog, err := n.openAccessLog()
	if err != nil {
		return err
	}
	listener, err := n.options.ListenClient(n.self.GetListenAddresses().S3)
	if err != nil {
		return fmt.Errorf("s3_address of node %s: %w", n.options.ID, err)
	}
	options := s3.Options{
		SendTestEvent:  n.notifications.SendTestEvent,
		Gateway:        n.gateway,
		Control:        n.control,
		Node:           n.options.ID,
		Region:         file.S3.Region,
		AccessLog:      accessLog,
		Now:            n.options.Now,
		Logger:         n.options.Logger,
		TrustedProxies: file.S3.TrustedProxies,
	}
	if n.s3TLS != nil {
		options.TLSConfig = n.s3TLS.NewHTTPSConfig()
	}
	if file.S3.Domain != "" {
		options.Domains = []string{file.S3.Domain}
	}
	n.s3 = s3.NewServer(options)
	var serving sync.WaitGroup
	serving.Go(func() {
		if err := n.s3.Serve(listener); err != nil {
			n.options.OnFatal(fmt.Errorf("serve S3 on %s: %w", n.self.S3Address, err))
		}
	})
	n.stopLater(func() {
		expired, cancel := context.WithCancel(context.Background())
		cancel()
		_ = n.s3.Shutdown(expired) // Reports only that it aborted requests.
		serving.Wait()
	})
	return nil
}

// openAccessLog returns nil if the node has no access log.
func (n *Node) openAccessLog() (*accesslog.Writer, error) {
	directory := n.options.Config.GetAccessLogDirectory(n.options.ID)
	if directory == "" {
		return nil, nil
	}
	writer, err := accesslog.Open(filepath.Join(directory, "access.log"), n.options.Logger)
	if err != nil {
		return nil, fmt.Errorf("s3.access_log_directory: %w", err)
	}
	n.stopLater(writer.Close)
	return writer, nil
}
