package controlrpc

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"time"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/network/pki"
	"github.com/epochstore/epochstore/internal/network/transport"
)

// RunAudited is for an operator's request that changes data without a control command, which the control
// leader would record. It adds commandLine to the audit log before it calls run, and again if that fails.
func (c *Client) RunAudited(ctx context.Context, commandLine string, run func() error) error {
	if err := c.recordCommand(ctx, rand.Text(), commandLine, "started"); err != nil {
		return err
	}
	if err := run(); err != nil { // The error may name keys, which the audit log must not retain.
		return errors.Join(err, c.recordCommand(context.WithoutCancel(ctx), rand.Text(), commandLine, "failed"))
	}
	return nil
}

// AuditStep precedes each of the many requests of one operator's command. On all nodes together, those of one minute share an entry.
func (c *Client) AuditStep(ctx context.Context, commandLine string) error {
	requestID := fmt.Sprint(pki.FormatSerial(transport.GetOperator(ctx).Certificate), commandLine, c.now().Truncate(time.Minute).Unix())
	if c.lastAuditedStep.Load() == requestID {
		return nil
	}
	err := c.recordCommand(ctx, requestID, commandLine, "started")
	if err == nil {
		c.lastAuditedStep.Store(requestID)
	}
	return err
}

// recordCommand does nothing if the cluster version has no audit log.
func (c *Client) recordCommand(ctx context.Context, requestID, commandLine, outcome string) error {
	request, err := control.NewSubmission(requestID, control.RecordCommand{Outcome: outcome}, c.now())
	request.AuditEntry = c.GetConfiguration().NewAuditEntry(transport.GetOperator(ctx), commandLine, c.now())
	if err == nil && request.AuditEntry != nil {
		_, err = c.sendSubmission(ctx, request)
	}
	if err != nil {
		return fmt.Errorf("write the audit log: %w", err)
	}
	return nil
}
