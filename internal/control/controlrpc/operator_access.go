package controlrpc

import (
	"context"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
)

// authorizeOperatorSubmission checks the role of an operator who has sent request, and makes that operator its Actor.
func (c *Client) authorizeOperatorSubmission(ctx context.Context, request *control.Submission) error {
	caller := transport.GetCaller(ctx)
	if caller == nil {
		return nil
	}
	request.Actor, request.Origin.AccessKeyID = new(control.NewOperatorActor(*caller)), ""
	if err := c.transport.RequireRole(ctx, request.GetRequiredRole(), request.Name, request.FormatArguments()); err != nil {
		return fmt.Errorf("%w: %s", control.ErrInvalid, err.Error()) // Unlike the refusal of any other node, the leader's is final.
	}
	return nil
}

// authorizeOperatorOffer checks the role of an operator who offers a Configuration, and audits one that starts a control group.
func (c *Client) authorizeOperatorOffer(ctx context.Context, offer *control.Configuration) error {
	if offer == nil || transport.GetCaller(ctx) == nil {
		return nil
	}
	if offer.GetGeneration() <= c.getLatestGeneration() {
		return c.transport.RequireRole(ctx, pki.RoleFailover, "offer_configuration", "")
	}
	event := transport.OperatorEvent{Action: "start_control_group", Outcome: transport.OutcomeStarted, IsRepetitive: true}
	event.Arguments = fmt.Sprintf("generation=%d voters=%v", offer.GetGeneration(), offer.InitialVoters)
	if offer.Pending != nil {
		event.Arguments += fmt.Sprintf(" epoch=%d reason=%s", offer.Pending.Epoch, offer.Pending.Reason)
	}
	err := c.transport.RequireRole(ctx, pki.RoleFailover, event.Action, event.Arguments)
	if err == nil && slices.Contains(offer.InitialVoters, c.self) {
		c.transport.Audit(ctx, event)
	}
	return err
}
