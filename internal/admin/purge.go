package admin

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"time"
	"unicode/utf8"

	"github.com/epochstore/epochstore/internal/bucket/policy"
	"github.com/epochstore/epochstore/internal/control/controlrpc"
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
	"github.com/epochstore/epochstore/internal/s3"
	"github.com/epochstore/epochstore/internal/topology"
)

// purgeRequest is the input of methodPurgePrefix.
type purgeRequest struct {
	Bucket, Prefix  string
	OverridesPolicy bool `json:",omitempty"`
}

// purgeAuthorizer refuses a purge that a Deny statement covers.
type purgeAuthorizer struct{ control *controlrpc.Client }

// ReauthorizeWrite implements gateway.Authorizer. The policy sees the operator as the owner of the bucket, over TLS from an unknown address.
func (a purgeAuthorizer) ReauthorizeWrite(bucket gateway.Bucket, prefix string) error {
	if bucket.Policy == nil {
		return nil
	}
	request := policy.Request{
		Action: policy.DeleteObject | policy.AbortMultipartUpload, Key: prefix, IsPrefix: true,
		User: bucket.Owner, Time: time.Now(), IsSecure: true,
	}
	if bucket.IsVersioned() {
		request.Action |= policy.DeleteObjectVersion
	}
	if owner := a.control.GetConfiguration().GetUser(bucket.Owner); owner != nil {
		request.UserName = owner.Name
	}
	if bucket.Policy.EvaluateRequest(&request) == policy.Deny {
		return fmt.Errorf("the bucket's policy denies deletes under prefix %q; pass --override-policy to delete those keys too", prefix)
	}
	return nil
}

// PurgePrefix deletes everything under prefix, through a node of the primary.
func (c *Client) PurgePrefix(ctx context.Context, bucket, prefix string, overridesPolicy bool) error {
	if prefix == "" || len(prefix) > s3.MaxKeyLength || !utf8.ValidString(prefix) {
		return fmt.Errorf("prefix %q must be 1 to %d bytes of UTF-8", prefix, s3.MaxKeyLength)
	}
	taken, err := c.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	node, err := taken.selectPurgeNode(overridesPolicy)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(ctx, shardCallTimeout)
	defer cancel()
	_, err = transport.CallJSON[struct{}](ctx, c.transport, node, transport.LaneRequest, methodPurgePrefix, purgeRequest{bucket, prefix, overridesPolicy})
	return err
}

// selectPurgeNode returns a node that accepts writes and, unless overridesPolicy is set, checks the bucket's policy.
func (s *snapshot) selectPurgeNode(overridesPolicy bool) (topology.NodeID, error) {
	err := errors.New("no reachable node accepts writes")
	for _, node := range s.listPrimaryNodes() {
		if overridesPolicy || s.responses[node].report.ChecksPurgePolicy {
			return node, nil
		}
		err = errors.New("the primary's nodes run a release that ignores the bucket's policy in a purge; upgrade one of them, or pass --override-policy")
	}
	return 0, err
}

// ServePurges makes a node answer Client.PurgePrefix.
func ServePurges(t *transport.Transport, objects *gateway.Gateway, control *controlrpc.Client) {
	action := transport.Action[purgeRequest]{Name: "purge", Role: pki.RoleDestroy, FormatArguments: func(request purgeRequest) string {
		return fmt.Sprintf("bucket=%q prefix_sha256=%x override_policy=%t", request.Bucket, sha256.Sum256([]byte(request.Prefix)), request.OverridesPolicy)
	}}
	transport.HandleAction(t, methodPurgePrefix, action, func(ctx context.Context, _ topology.NodeID, request purgeRequest) (struct{}, error) {
		bucket, err := objects.ResolveOperatorBucket(ctx, request.Bucket)
		if err == nil && !request.OverridesPolicy {
			bucket.Authorizer = purgeAuthorizer{control}
			err = bucket.Authorizer.ReauthorizeWrite(bucket, request.Prefix)
		}
		if err == nil {
			_, err = objects.PurgePrefix(ctx, bucket, request.Prefix)
		}
		return struct{}{}, err
	})
}
