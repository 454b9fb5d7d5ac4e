package object

import "github.com/tinylib/msgp/msgp"

// A Record is encoded as an array of its four registers. ExplicitDate, Unbound, Underived,
// Content.Lock and Content.Envelope follow only as far as they are set, so that a typical record pays
// nothing for them. A generated codec would neither omit them nor reset them.
const (
	lengthWithDate      = RegisterCount + 1
	lengthWithUnbound   = RegisterCount + 2
	lengthWithUnderived = RegisterCount + 3
	lengthWithLock      = RegisterCount + 4
	lengthWithEnvelope  = RegisterCount + 5
)

// MarshalMsg implements msgp.Marshaler.
func (r *Record) MarshalMsg(data []byte) (_ []byte, err error) {
	length := uint32(RegisterCount)
	switch {
	case r.Content.Envelope != nil:
		length = lengthWithEnvelope
	case r.Content.Lock != nil:
		length = lengthWithLock
	case r.Underived != nil:
		length = lengthWithUnderived
	case r.Unbound != nil:
		length = lengthWithUnbound
	case r.ExplicitDate != nil:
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
	} else if length >= lengthWithUnderived {
		data = msgp.AppendNil(data)
	}
	if err == nil && r.Underived != nil {
		data, err = r.Underived.MarshalMsg(data)
	} else if length >= lengthWithLock {
		data = msgp.AppendNil(data)
	}
	if err == nil && r.Content.Lock != nil {
		data, err = r.Content.Lock.MarshalMsg(data)
	} else if length == lengthWithEnvelope {
		data = msgp.AppendNil(data)
	}
	if err == nil && r.Content.Envelope != nil {
		data, err = r.Content.Envelope.MarshalMsg(data)
	}
	return data, err
}

// UnmarshalMsg implements msgp.Unmarshaler. It reuses the memory of the registers.
func (r *Record) UnmarshalMsg(data []byte) ([]byte, error) {
	r.Underived, r.Unbound, r.ExplicitDate, r.Content.Flags, r.Content.Source, r.Content.Lock, r.Content.Envelope = nil, nil, nil, 0, nil, nil, nil
	length, data, err := msgp.ReadArrayHeaderBytes(data)
	if err == nil && (length < RegisterCount || length > lengthWithEnvelope) {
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
	if err == nil && length >= lengthWithUnderived && msgp.IsNil(data) {
		data, err = msgp.ReadNilBytes(data)
	} else if err == nil && length >= lengthWithUnbound {
		r.Unbound = new(Fields)
		data, err = r.Unbound.UnmarshalMsg(data)
	}
	if err == nil && length >= lengthWithLock && msgp.IsNil(data) {
		data, err = msgp.ReadNilBytes(data)
	} else if err == nil && length >= lengthWithUnderived {
		r.Underived = new(Underived)
		data, err = r.Underived.UnmarshalMsg(data)
	}
	if err == nil && length == lengthWithEnvelope && msgp.IsNil(data) {
		data, err = msgp.ReadNilBytes(data)
	} else if err == nil && length >= lengthWithLock {
		r.Content.Lock = new(Lock)
		data, err = r.Content.Lock.UnmarshalMsg(data)
	}
	if err == nil && length == lengthWithEnvelope {
		r.Content.Envelope = new(Envelope)
		data, err = r.Content.Envelope.UnmarshalMsg(data)
	}
	return data, err
}

// Msgsize implements msgp.Sizer.
func (r *Record) Msgsize() int {
	size := 1 + r.Content.Msgsize() + r.Headers.Msgsize() + r.Tags.Msgsize() + r.ACL.Msgsize() + new(Date).Msgsize()
	if r.Unbound != nil {
		size += r.Unbound.Msgsize()
	}
	if r.Underived != nil {
		size += 1 + r.Underived.Msgsize()
	}
	if r.Content.Lock != nil {
		size += 2 + r.Content.Lock.Msgsize()
	}
	if r.Content.Envelope != nil {
		size += 3 + r.Content.Envelope.Msgsize()
	}
	return size
}
