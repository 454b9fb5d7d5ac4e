package shard

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
)

// The indexes of two fields in the encoding of a Write.
const writeKeyField, writeVersioningField = 5, 14

// decodeKey is UnmarshalMsg for the fields that appendRowKeys uses. It keeps w.Versioning
// if the bucket is the same, because reaching that field costs most of a whole decoding.
func (w *Write) decodeKey(data []byte) error {
	previous := w.Key.Bucket
	w.Key = object.Key{}
	fieldCount, data, err := msgp.ReadArrayHeaderBytes(data)
	for index := uint32(0); err == nil && index < min(fieldCount, writeVersioningField+1); index++ {
		switch index {
		case writeKeyField:
			if data, err = w.Key.UnmarshalMsg(data); err == nil && w.Key.Bucket == previous {
				return nil
			}
			w.Versioning = VersioningOff // An older format lacks it.
		case writeVersioningField:
			data, err = w.Versioning.UnmarshalMsg(data)
		default:
			data, err = msgp.Skip(data)
		}
	}
	if err != nil {
		return fmt.Errorf("decode the key of a write: %w", err)
	}
	return nil
}
