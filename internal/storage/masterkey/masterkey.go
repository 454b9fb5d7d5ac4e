// Package masterkey encrypts a node's data keys under a key that is not on its disks.
package masterkey

import (
	"context"
	"errors"
)

// Wrapped is a secret that a master key has encrypted.
type Wrapped struct {
	// MasterKeyID is public, and changes with each rotation.
	MasterKeyID string `json:"master_key_id"`
	Ciphertext  []byte `json:"ciphertext"`
}

// Provider has a current master key, and possibly earlier ones. Each call consults its source anew.
type Provider interface {
	// Wrap encrypts secret under the current key.
	Wrap(ctx context.Context, secret []byte) (Wrapped, error)
	// Unwrap reverses the Wrap of any of the keys.
	Unwrap(ctx context.Context, wrapped Wrapped) ([]byte, error)
}

// Chain wraps with its first provider, and unwraps with any. It must not be empty.
type Chain []Provider

// Wrap implements Provider.
func (c Chain) Wrap(ctx context.Context, secret []byte) (Wrapped, error) {
	return c[0].Wrap(ctx, secret)
}

// Unwrap implements Provider.
func (c Chain) Unwrap(ctx context.Context, wrapped Wrapped) ([]byte, error) {
	var failures []error
	for _, provider := range c {
		secret, err := provider.Unwrap(ctx, wrapped)
		if err == nil {
			return secret, nil
		}
		failures = append(failures, err)
	}
	return nil, errors.Join(failures...)
}
