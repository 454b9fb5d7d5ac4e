package gateway

import (
	"errors"
	"strings"
	"testing"

	"github.com/epochstore/epochstore/internal/control"
	"github.com/epochstore/epochstore/internal/multiraft"
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/shard"
)

func TestImportRefusesAKeyThatExceedsOneCommand(t *testing.T) {
	keyImport := &KeyImport{bucket: Bucket{Bucket: new(control.Bucket)}, write: new(pendingWrite)}
	metadata := Metadata{Headers: []object.Pair{{Name: "x-amz-meta-note", Value: strings.Repeat("n", 18_000)}}}
	version := &SourceVersion{Flags: object.ContentHasVersionID | object.ContentIsDeleteMarker, GetMetadata: func() (Metadata, error) { return metadata, nil }}
	var err error
	for count := 0; count < shard.MaxImportedVersionCount && err == nil; count++ {
		err = keyImport.AddVersion(t.Context(), version)
	}
	if size := len(shard.EncodeWrite(&keyImport.write.Write)); !errors.Is(err, ErrImportTooLarge) || size > multiraft.MaxCommandBytes {
		t.Errorf("the command has %d bytes and the error is %v, expected at most %d and %v", size, err, multiraft.MaxCommandBytes, ErrImportTooLarge)
	}
}
