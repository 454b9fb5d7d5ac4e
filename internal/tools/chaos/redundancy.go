package chaos

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/admin"
	"github.com/epochstore/epochstore/internal/topology"
)

// ToleratedNodeCount is the number of nodes whose disks a pack at full redundancy can lose.
const ToleratedNodeCount = 2

// checkFullRedundancy tests that claim of the status. It cuts the link, so that no body can be healed, destroys pack disks and reads every body.
func (i *injection) checkFullRedundancy() error {
	i.cluster.CutLink()
	err := i.waitUntilReplicated(i.ctx)
	for _, site := range topology.Clusters {
		for _, node := range i.shuffleNodes(site)[:ToleratedNodeCount] {
			i.logEvent("fail the disks of %s", node)
			for index := range diskCount {
				err = errors.Join(err, i.cluster.FailDisk(node, index))
			}
		}
	}
	if err != nil {
		return err
	}
	return CheckBodiesAfterLoss(i.ctx, i.admin)
}

// CheckBodiesAfterLoss returns nil if each cluster reads all of its bodies, once ToleratedNodeCount nodes have lost their pack disks.
func CheckBodiesAfterLoss(ctx context.Context, client *admin.Client) error {
	var result *admin.VerifyResult
	err := retryUntilSuccess(ctx, func() (err error) { // It fails until the nodes have noticed their loss.
		result, err = client.Verify(ctx, admin.VerifyOptions{Bodies: true, ShippingTimeout: time.Millisecond})
		return err
	})
	if err == nil && (result.Bodies.CopyCount == 0 || result.Bodies.UnreadableCount > 0) {
		return fmt.Errorf("the status claimed full redundancy, but without the pack disks of %d nodes the bodies are %+v", ToleratedNodeCount, result.Bodies)
	}
	return err
}
