package controlrpc

import (
	"context"

	"github.com/epochstore/epochstore/internal/control"
)

// Requester is the S3 client on whose behalf a command is submitted.
type Requester struct {
	control.Actor
	// AuthorizeChange returns an error unless the Configuration permits the command.
	AuthorizeChange func(*control.Configuration) error
}

type requesterKey struct{}

// WithRequester returns a context in which a bucket change commits only while requester may make it.
func WithRequester(ctx context.Context, requester Requester) context.Context {
	return context.WithValue(ctx, requesterKey{}, requester)
}

// authorizeSubmission checks the Requester of ctx against known, the Configuration of request.Origin, and adds
// its access key to that Origin, and makes it the Actor. The steps that finish or undo a requester's command need no permission.
func authorizeSubmission(ctx context.Context, request *control.Submission, known *control.Configuration) error {
	requester, found := ctx.Value(requesterKey{}).(Requester)
	if !found {
		return nil
	}
	if request.Actor = &requester.Actor; !request.IsWindowed() {
		return nil
	}
	request.Origin.AccessKeyID = requester.AccessKeyID
	if err := known.CheckAccessKey(requester.AccessKeyID); err != nil {
		return err
	}
	return requester.AuthorizeChange(known)
}
