package object

import (
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// Tags are encoded as an array of their fields, without a zero BaseVersion. A generated codec would neither omit it nor reset it.
const (
	plainTagsLength    = 2
	extendedTagsLength = 3
	maxTagCount        = 65536 // The limit of every generated array decoder.
)

// MarshalMsg implements msgp.Marshaler.
func (t *Tags) MarshalMsg(data []byte) (_ []byte, err error) {
	length := uint32(plainTagsLength)
	if t.BaseVersion != (Version{}) {
		length = extendedTagsLength
	}
	data, err = t.Version.MarshalMsg(msgp.AppendArrayHeader(data, length))
	data = msgp.AppendArrayHeader(data, uint32(len(t.Values)))
	for index := 0; index < len(t.Values) && err == nil; index++ {
		data, err = t.Values[index].MarshalMsg(data)
	}
	if err == nil && length == extendedTagsLength {
		data, err = t.BaseVersion.MarshalMsg(data)
	}
	return data, err
}

// UnmarshalMsg implements msgp.Unmarshaler. It reuses the memory of Values.
func (t *Tags) UnmarshalMsg(data []byte) ([]byte, error) {
	t.BaseVersion = Version{}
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
		data, err = t.BaseVersion.UnmarshalMsg(data)
	}
	return data, err
}

// Msgsize implements msgp.Sizer.
func (t *Tags) Msgsize() int {
	size := 1 + t.Version.Msgsize() + msgp.ArrayHeaderSize + t.BaseVersion.Msgsize()
	for index := range t.Values {
		size += t.Values[index].Msgsize()
	}
	return size
}
