package controlrpc

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/storage/retryfs"
)

// A save that lacks space waits for it and holds adoptLock, so the node keeps the Configuration that it has.

// errNoSpace is the result of a save for which ClientOptions.ShouldRetryWrite returned false.
var errNoSpace = fmt.Errorf("%w, or this node has no space for its configuration", control.ErrUnavailable)

// GetSpaceWait returns for how long the node has been unable to store a Configuration, or zero. It never blocks.
func (c *Client) GetSpaceWait() time.Duration {
	if since := c.noSpaceSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// shouldRetryWrite implements retryfs.FS.ShouldRetry.
func (c *Client) shouldRetryWrite(waited time.Duration) bool {
	if c.noSpaceSince.CompareAndSwap(nil, new(time.Now())) {
		c.options.Logger.Warn("no space for the control configuration", "directory", c.options.Directory)
	}
	return c.options.ShouldRetryWrite != nil && c.options.ShouldRetryWrite(waited)
}

// lacksSpaceForFork reports whether the adoption of a new control group that is forked from known would wait for space.
func (c *Client) lacksSpaceForFork(known *control.Configuration) bool {
	shouldRetry := func(waited time.Duration) bool { // The one retry follows the release of the log's ballast.
		return waited == 0 && c.options.ShouldRetryWrite != nil && c.options.ShouldRetryWrite(waited)
	}
	files := control.NewConfigurationStore(retryfs.FS{FS: c.options.FS, ShouldRetry: shouldRetry}, c.options.Directory)
	return errors.Is(files.ProbeSpace(known), syscall.ENOSPC)
}

// checkSave takes the result of saving the file that description names. It returns
// errNoSpace if the save can be repeated, and stops the node after any other failure.
func (c *Client) checkSave(description string, err error) error {
	switch {
	case err == nil:
		if c.noSpaceSince.Swap(nil) != nil {
			c.options.Logger.Info("control configuration stored after a lack of space")
		}
	case errors.Is(err, retryfs.ErrRetriesEnded):
		return errNoSpace
	default:
		err = fmt.Errorf("persist %s: %w", description, err)
		c.options.OnFatal(err)
	}
	return err
}
