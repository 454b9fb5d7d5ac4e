package controlrpc

import (
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/storage/retryfs"
)

// A node without space for a newer Configuration keeps the one that it has, and each renewal tries again.
// Both timeouts run from the first failed write since the last successful save.
const (
	// spaceReportDelay is when the node reports LacksConfigurationSpace, so that its shards get other leaders.
	spaceReportDelay = 5 * time.Second
	// spaceTimeout is when adoptions stop waiting for space, and the shards that the node still leads count as out of service.
	spaceTimeout = 20 * time.Second
)

var errNoSpace = fmt.Errorf("%w, or this node has no space for its configuration", control.ErrUnavailable)

// getSpaceWait returns for how long the node has been unable to store a Configuration, or zero.
func (c *Client) getSpaceWait() time.Duration {
	if since := c.noSpaceSince.Load(); since != nil {
		return time.Since(*since)
	}
	return 0
}

// shouldRetryWrite implements retryfs.FS.ShouldRetry.
func (c *Client) shouldRetryWrite(time.Duration) bool {
	waited := c.getSpaceWait()
	if c.noSpaceSince.CompareAndSwap(nil, new(time.Now())) {
		c.options.Logger.Warn("no space for the control configuration", "directory", c.options.Directory)
	}
	if c.options.OnNoSpace != nil {
		c.options.OnNoSpace(waited)
	}
	return waited < spaceTimeout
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
