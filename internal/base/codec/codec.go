// Package codec calls generated MessagePack encoders. They fail only on
// fields of dynamic types, which no row, command or message has.
package codec

import (
	"fmt"

	"github.com/tinylib/msgp/msgp"
)

// Encode returns the encoding of value.
func Encode(value msgp.Marshaler) []byte { return Append(nil, value) }

// Append appends the encoding of value to buffer.
func Append(buffer []byte, value msgp.Marshaler) []byte {
	buffer, err := value.MarshalMsg(buffer)
	if err != nil {
		panic(fmt.Sprintf("encode %T: %v", value, err))
	}
	return buffer
}
