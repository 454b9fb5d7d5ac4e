package object

import (
	"slices"

	"github.com/tinylib/msgp/msgp"
)

// AddAlternatives adds each tag set of other that t lacks to t.Alternatives.
func (t *Tags) AddAlternatives(other Tags) {
	for _, values := range append([][]Pair{other.Values}, other.Alternatives...) {
		isEqual := func(known []Pair) bool { return slices.Equal(known, values) }
		if !isEqual(t.Values) && !slices.ContainsFunc(t.Alternatives, isEqual) {
			t.Alternatives = append(slices.Clip(t.Alternatives), values)
		}
	}
}

// IsEmpty reports whether t has neither Values nor Alternatives, apart from the mark of MarkUnconfirmed.
func (t *Tags) IsEmpty() bool {
	return len(t.Values) == 0 && !slices.ContainsFunc(t.Alternatives, func(values []Pair) bool { return !IsUnconfirmedTagSet(values) })
}

// HasSameValues reports whether t and other agree in Values and Alternatives.
func (t *Tags) HasSameValues(other *Tags) bool {
	return slices.Equal(t.Values, other.Values) && slices.EqualFunc(t.Alternatives, other.Alternatives, slices.Equal)
}

// ContainsTag reports whether tag is in Values and in each of Alternatives.
func (t *Tags) ContainsTag(tag Pair) bool {
	return slices.Contains(t.Values, tag) && !slices.ContainsFunc(t.Alternatives, func(values []Pair) bool { return !slices.Contains(values, tag) })
}

// Tags are encoded as an array of their fields, up to the last that is set. A generated codec would neither omit the others nor reset them.
const (
	plainTagsLength       = 2
	extendedTagsLength    = 3
	alternativeTagsLength = 4
	changedTagsLength     = 5
	maxTagCount           = 65536 // The limit of every generated array decoder.
)

// MarshalMsg implements msgp.Marshaler.
func (t *Tags) MarshalMsg(data []byte) (_ []byte, err error) {
	length := uint32(plainTagsLength)
	switch {
	case len(t.ChangedNames) > 0:
		length = changedTagsLength
	case len(t.Alternatives) > 0:
		length = alternativeTagsLength
	case t.BaseVersion != Version{}:
		length = extendedTagsLength
	}
	if data, err = t.Version.MarshalMsg(msgp.AppendArrayHeader(data, length)); err == nil {
		data, err = appendTagSet(data, t.Values)
	}
	if err == nil && length >= extendedTagsLength {
		data, err = t.BaseVersion.MarshalMsg(data)
	}
	if length >= alternativeTagsLength {
		data = msgp.AppendArrayHeader(data, uint32(len(t.Alternatives)))
	}
	for index := 0; index < len(t.Alternatives) && err == nil; index++ {
		data, err = appendTagSet(data, t.Alternatives[index])
	}
	if length == changedTagsLength {
		data = msgp.AppendArrayHeader(data, uint32(len(t.ChangedNames)))
	}
	for _, name := range t.ChangedNames {
		data = msgp.AppendString(data, name)
	}
	return data, err
}

func appendTagSet(data []byte, values []Pair) (_ []byte, err error) {
	data = msgp.AppendArrayHeader(data, uint32(len(values)))
	for index := 0; index < len(values) && err == nil; index++ {
		data, err = values[index].MarshalMsg(data)
	}
	return data, err
}

// UnmarshalMsg implements msgp.Unmarshaler. It reuses the memory of Values.
func (t *Tags) UnmarshalMsg(data []byte) ([]byte, error) {
	t.BaseVersion, t.Alternatives, t.ChangedNames = Version{}, nil, nil
	length, data, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil && (length < plainTagsLength || length > changedTagsLength) {
		err = msgp.ArrayError{Wanted: plainTagsLength, Got: length}
	}
	if err == nil {
		data, err = t.Version.UnmarshalMsg(data)
	}
	if err == nil {
		data, err = readTagSet(data, &t.Values)
	}
	if err == nil && length >= extendedTagsLength {
		data, err = t.BaseVersion.UnmarshalMsg(data)
	}
	if err == nil && length >= alternativeTagsLength {
		data, err = readArrayLength(data, &t.Alternatives)
	}
	for index := 0; index < len(t.Alternatives) && err == nil; index++ {
		data, err = readTagSet(data, &t.Alternatives[index])
	}
	if err == nil && length == changedTagsLength {
		data, err = readArrayLength(data, &t.ChangedNames)
	}
	for index := 0; index < len(t.ChangedNames) && err == nil; index++ {
		t.ChangedNames[index], data, err = msgp.ReadStringBytes(data)
	}
	return data, err
}

// readTagSet reuses the memory of values.
func readTagSet(data []byte, values *[]Pair) ([]byte, error) {
	data, err := readArrayLength(data, values)
	for index := 0; index < len(*values) && err == nil; index++ {
		data, err = (*values)[index].UnmarshalMsg(data)
	}
	return data, err
}

// readArrayLength reads the header of an array, and resizes elements to its length.
func readArrayLength[Element any](data []byte, elements *[]Element) ([]byte, error) {
	length, data, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil && length > maxTagCount {
		err = msgp.ErrLimitExceeded
	}
	if err == nil {
		*elements = slices.Grow((*elements)[:0], int(length))[:length]
	}
	return data, err
}

// Msgsize implements msgp.Sizer.
func (t *Tags) Msgsize() int {
	size := 1 + t.Version.Msgsize() + computeTagSetSize(t.Values) + t.BaseVersion.Msgsize() + 2*msgp.ArrayHeaderSize
	for _, name := range t.ChangedNames {
		size += msgp.StringPrefixSize + len(name)
	}
	for _, values := range t.Alternatives {
		size += computeTagSetSize(values)
	}
	return size
}

func computeTagSetSize(values []Pair) int {
	size := msgp.ArrayHeaderSize
	for index := range values {
		size += values[index].Msgsize()
	}
	return size
}
