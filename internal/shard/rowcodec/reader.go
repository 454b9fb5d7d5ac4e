package rowcodec

import (
	"errors"
	"fmt"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// Reader is a table, a snapshot, or a batch that also sees its own writes.
type Reader interface {
	Get(key []byte) (rowstore.Row, bool, error)
	NewIterator(lower, upper []byte) (rowstore.Iterator, error)
}

// GetValue decodes the row at key into value, and reports whether it exists.
func GetValue(reader Reader, key []byte, value msgp.Unmarshaler) (bool, error) {
	row, found, err := reader.Get(key)
	if err != nil || !found {
		return false, err
	}
	return true, DecodeValue(key, row, value)
}

// DecodeValue decodes the value of row, whose key is for the error.
func DecodeValue(key []byte, row rowstore.Row, value msgp.Unmarshaler) error {
	if _, err := value.UnmarshalMsg(row.Value); err != nil {
		return fmt.Errorf("decode row %q: %w", key, err)
	}
	return nil
}

// ScanValues decodes each row in [lower, upper) and passes it to visit, until
// visit returns false. The row key is valid only during the call.
func ScanValues[T any, P interface {
	*T
	msgp.Unmarshaler
}](table Reader, lower, upper []byte, visit func(rowKey []byte, value *T) bool) (err error) {
	iterator, err := table.NewIterator(lower, upper)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, iterator.Close()) }()
	for valid := iterator.First(); valid; valid = iterator.Next() {
		value := new(T)
		if err := DecodeValue(iterator.Key(), iterator.Row(), P(value)); err != nil {
			return err
		}
		if !visit(iterator.Key(), value) {
			break
		}
	}
	return nil
}
