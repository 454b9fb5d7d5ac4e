package object

import "github.com/tinylib/msgp/msgp"

// A Record is encoded as an array of its four registers. ExplicitDate and
// Unbound follow only as far as they are set, so that a typical record pays
// nothing for them. A generated codec would neither omit them nor reset them.
const (
	lengthWithDate    = RegisterCount + 1
	lengthWithUnbound = RegisterCount + 2
)

// MarshalMsg implements msgp.Marshaler.
func (r *Record) MarshalMsg(data []byte) (_ []byte, err error) {
	length := uint32(RegisterCount)
	if r.Unbound != nil {
		length = lengthWithUnbound
	} else if r.ExplicitDate != nil {
		length = lengthWithDate
	}
	data, err = r.Content.MarshalMsg(msgp.AppendArrayHeader(data, length))
	if err == nil {
		data, err = r.Headers.MarshalMsg(data)
	}
	if err == nil {
		data, err = r.Tags.MarshalMsg(data)
	}
	if err == nil {
		data, err = r.ACL.MarshalMsg(data)
	}
	if err == nil && length >= lengthWithDate {
		date := r.GetDate()
		data, err = date.MarshalMsg(data)
	}
	if err == nil && r.Unbound != nil {
		data, err = r.Unbound.MarshalMsg(data)
	}
	return data, err
}

// UnmarshalMsg implements msgp.Unmarshaler. It reuses the memory of the registers.
func (r *Record) UnmarshalMsg(data []byte) ([]byte, error) {
	r.Unbound, r.ExplicitDate, r.Content.Flags = nil, nil, 0
	length, data, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil && (length < RegisterCount || length > lengthWithUnbound) {
		err = msgp.ArrayError{Wanted: RegisterCount, Got: length}
	}
	if err == nil {
		data, err = r.Content.UnmarshalMsg(data)
	}
	if err == nil {
		data, err = r.Headers.UnmarshalMsg(data)
	}
	if err == nil {
		data, err = r.Tags.UnmarshalMsg(data)
	}
	if err == nil {
		data, err = r.ACL.UnmarshalMsg(data)
	}
	if err == nil && length >= lengthWithDate {
		var date Date
		data, err = date.UnmarshalMsg(data)
		r.SetDate(date)
	}
	if err == nil && length == lengthWithUnbound {
		r.Unbound = new(Fields)
		data, err = r.Unbound.UnmarshalMsg(data)
	}
	return data, err
}

// Msgsize implements msgp.Sizer.
func (r *Record) Msgsize() int {
	size := 1 + r.Content.Msgsize() + r.Headers.Msgsize() + r.Tags.Msgsize() + r.ACL.Msgsize() + new(Date).Msgsize()
	if r.Unbound != nil {
		size += r.Unbound.Msgsize()
	}
	return size
}
