package object

import (
	"bytes"
	"cmp"
	"strings"
	"testing"
	"unicode/utf8"

	"pgregory.net/rapid"
)

func TestUploadKeysKeepTheOrderAndPrefixesOfTheirObjects(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		drawUpload := func() (Key, UploadID) {
			name := rapid.StringOfN(rapid.RuneFrom([]rune("\x00\x01/é")), 0, 4, -1).Draw(t, "name")
			return Key{Bucket: 7, Name: name}, UploadID{rapid.Byte().Draw(t, "id")}
		}
		x, xID := drawUpload()
		y, yID := drawUpload()
		upload := x.MakeUploadKey(xID)
		part := upload.MakePartKey(rapid.Uint16().Draw(t, "number"))
		if part.GetUploadKey() != upload || part.GetObjectKey() != x || upload.GetUploadID() != xID || !utf8.ValidString(part.Name) {
			t.Fatalf("part key %q does not decode to object %q and upload %x", part.Name, x.Name, xID)
		}
		if order, expected := upload.Compare(y.MakeUploadKey(yID)), cmp.Or(x.Compare(y), bytes.Compare(xID[:], yID[:])); order != expected {
			t.Fatalf("the uploads of %q and %q compare as %d, expected %d", x.Name, y.Name, order, expected)
		}
		if strings.HasPrefix(upload.Name, y.MakeUploadPrefix().Name) != strings.HasPrefix(x.Name, y.Name) {
			t.Fatalf("prefix %q matches only one of object %q and its upload", y.Name, x.Name)
		}
	})
}
