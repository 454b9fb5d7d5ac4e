package object

import (
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// Tags are encoded as an array of their fields, without a false OverridesSibling. A generated codec would neither omit it nor reset it.
const (
	plainTagsLength    = 2
	extendedTagsLength = 3
	maxTagCount        = 65536 // The limit of every generated array decoder.
)

// MarshalMsg implements msgp.Marshaler.
func (t *Tags) MarshalMsg(data []byte) (_ []byte, err error) {
	length := uint32(plainTagsLength)
	if t.OverridesSibling {
		length = extendedTagsLength
	}
	data, err = t.Version.MarshalMsg(msgp.AppendArrayHeader(data, length))
	data = msgp.AppendArrayHeader(data, uint32(len(t.Values)))
	for index := 0; index < len(t.Values) && err == nil; index++ {
		data, err = t.Values[index].MarshalMsg(data)
	}
	if t.OverridesSibling {
		data = msgp.AppendBool(data, true)
	}
	return data, err
}

// UnmarshalMsg implements msgp.Unmarshaler. It reuses the memory of Values.
func (t *Tags) UnmarshalMsg(data []byte) ([]byte, error) {
	t.OverridesSibling = false
	length, data, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil && length != plainTagsLength && length != extendedTagsLength {
		err = msgp.ArrayError{Wanted: plainTagsLength, Got: length}
	}
	if err == nil {
		data, err = t.Version.UnmarshalMsg(data)
	}
	var tagCount uint32
	if err == nil {
		tagCount, data, err = msgp.ReadArrayHeaderBytes(data)
	}
	if err == nil && tagCount > maxTagCount {
		err = msgp.ErrLimitExceeded
	}
	if err != nil {
		return data, err
	}
	t.Values = slices.Grow(t.Values[:0], int(tagCount))[:tagCount]
	for index := 0; index < len(t.Values) && err == nil; index++ {
		data, err = t.Values[index].UnmarshalMsg(data)
	}
	if err == nil && length == extendedTagsLength {
		t.OverridesSibling, data, err = msgp.ReadBoolBytes(data)
	}
	return data, err
}

// Msgsize implements msgp.Sizer.
func (t *Tags) Msgsize() int {
	size := 1 + t.Version.Msgsize() + msgp.ArrayHeaderSize + msgp.BoolSize
	for index := range t.Values {
		size += t.Values[index].Msgsize()
	}
	return size
}
