package object

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"strings"
)

//msgp:ignore Namespace

// Namespace says what the record of a key describes. Records of every namespace have
// versions and replicate alike. It is stored in the highest byte of Key.Bucket.
type Namespace uint8

// The namespaces. Their values and their names' layouts are part of the storage format.
const (
	NamespaceObjects  Namespace = iota
	NamespaceUploads            // Multipart uploads, in the shard of their object.
	NamespaceParts              // The parts of those uploads, in the same shard.
	NamespacePrefixes           // Prefix tombstones, in every shard. The name is the prefix.
	NamespaceVersions           // Object versions other than the null version, in the shard of their object.
	NamespaceKeyEdits           // Edits for the versions that have yet to drain, in the same shard.
)

const namespaceShift = 56

// The name of an upload is the escaped name of its object, nameTerminator and the ID. The name
// of a part adds its number. So uploads sort by object name and ID, and every name is valid UTF-8.
const (
	escapedZero      = "\x00\x01"
	nameTerminator   = "\x00\x00"
	uploadIDLength   = 2 * len(UploadID{})
	partNumberLength = 5
)

// Compare orders keys by namespace, bucket and name.
func (k Key) Compare(other Key) int {
	return cmp.Or(cmp.Compare(k.Bucket, other.Bucket), strings.Compare(k.Name, other.Name))
}

// GetFirstKey returns the lowest key in n.
func (n Namespace) GetFirstKey() Key { return Key{}.makeKey(n, "") }

// GetNamespace returns the namespace of k.
func (k Key) GetNamespace() Namespace { return Namespace(k.Bucket >> namespaceShift) }

// GetBucketID returns k.Bucket without the namespace.
func (k Key) GetBucketID() BucketID { return k.Bucket & (1<<namespaceShift - 1) }

// IsObject reports whether k is in NamespaceObjects.
func (k Key) IsObject() bool { return k.GetNamespace() == NamespaceObjects }

func (k Key) makeKey(namespace Namespace, name string) Key {
	return Key{Bucket: k.GetBucketID() | BucketID(namespace)<<namespaceShift, Name: name}
}

// GetObjectKey returns the object that an upload, a part or a version belongs to. For a prefix tombstone
// it returns the bucket and the prefix, and for an object, k.
func (k Key) GetObjectKey() Key {
	name := k.Name
	if namespace := k.GetNamespace(); namespace != NamespaceObjects && namespace != NamespacePrefixes {
		name = unescapeName(name)
	}
	return k.makeKey(NamespaceObjects, name)
}

// unescapeName returns the name of the object with which escaped begins.
func unescapeName(escaped string) string {
	if end := strings.IndexByte(escaped, 0); end >= 0 && strings.HasPrefix(escaped[end:], nameTerminator) {
		return escaped[:end]
	}
	name, _, _ := strings.Cut(escaped, nameTerminator)
	return strings.ReplaceAll(name, escapedZero, "\x00")
}

// MakePrefixKey returns the key of the tombstone for the objects whose names start with k.Name.
func (k Key) MakePrefixKey() Key { return k.makeKey(NamespacePrefixes, k.Name) }

// MakeUploadPrefix returns the start that is common to the uploads of the objects whose names start with k.Name.
func (k Key) MakeUploadPrefix() Key {
	return k.makeKey(NamespaceUploads, escapeName(k.Name))
}

func escapeName(name string) string { return strings.ReplaceAll(name, "\x00", escapedZero) }

// MakeUploadKey returns the key of an upload of object k.
func (k Key) MakeUploadKey(id UploadID) Key {
	key := k.MakeUploadPrefix()
	key.Name += nameTerminator + hex.EncodeToString(id[:])
	return key
}

// GetUploadID returns the ID of upload k.
func (k Key) GetUploadID() (id UploadID) {
	_, _ = hex.Decode(id[:], []byte(k.Name[len(k.Name)-uploadIDLength:])) // MakeUploadKey wrote the digits.
	return id
}

// MakePartKey returns the key of a part of upload k.
func (k Key) MakePartKey(number uint16) Key {
	return k.makeKey(NamespaceParts, fmt.Sprintf("%s%0*d", k.Name, partNumberLength, number))
}

// GetUploadKey returns the upload that part k belongs to.
func (k Key) GetUploadKey() Key {
	return k.makeKey(NamespaceUploads, k.Name[:max(0, len(k.Name)-partNumberLength)])
}
