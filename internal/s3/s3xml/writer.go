package s3xml

import (
	"strconv"
	"time"
)

const (
	declaration = `<?xml version="1.0" encoding="UTF-8"?>` + "\n"
	// Namespace is the attribute of the root element of every response but an error.
	Namespace = `xmlns="http://s3.amazonaws.com/doc/2006-03-01/"`
)

// Writer builds a document in memory.
type Writer struct {
	buffer       []byte
	openElements []string
}

// Reset starts a new document with the given root element, reusing the buffer.
func (w *Writer) Reset(root string, attributes ...string) {
	w.buffer, w.openElements = append(w.buffer[:0], declaration...), w.openElements[:0]
	w.OpenElement(root, attributes...)
}

// Finish closes every open element and returns the document, which is valid
// until the next Reset.
func (w *Writer) Finish() []byte {
	for len(w.openElements) > 0 {
		w.CloseElement()
	}
	return w.buffer
}

// OpenElement writes a start tag. Attributes are written verbatim.
func (w *Writer) OpenElement(name string, attributes ...string) {
	w.buffer = append(append(w.buffer, '<'), name...)
	for _, attribute := range attributes {
		w.buffer = append(append(w.buffer, ' '), attribute...)
	}
	w.buffer = append(w.buffer, '>')
	w.openElements = append(w.openElements, name)
}

// CloseElement writes the end tag of the innermost open element.
func (w *Writer) CloseElement() {
	last := len(w.openElements) - 1
	w.buffer = append(append(append(w.buffer, "</"...), w.openElements[last]...), '>')
	w.openElements = w.openElements[:last]
}

// AddText writes character data into the open element.
func (w *Writer) AddText(text string) {
	for index := range len(text) {
		switch c := text[index]; {
		case c == '<':
			w.buffer = append(w.buffer, "&lt;"...)
		case c == '>':
			w.buffer = append(w.buffer, "&gt;"...)
		case c == '&':
			w.buffer = append(w.buffer, "&amp;"...)
		case c == '"':
			w.buffer = append(w.buffer, "&quot;"...)
		case c < ' ':
			w.buffer = append(strconv.AppendUint(append(w.buffer, "&#"...), uint64(c), 10), ';')
		default:
			w.buffer = append(w.buffer, c)
		}
	}
}

// AddString writes an element that holds text.
func (w *Writer) AddString(name, text string) {
	w.OpenElement(name)
	w.AddText(text)
	w.CloseElement()
}

// AddOptional is AddString, but writes nothing if text is empty.
func (w *Writer) AddOptional(name, text string) {
	if text != "" {
		w.AddString(name, text)
	}
}

// AddInteger writes an element that holds a decimal number.
func (w *Writer) AddInteger(name string, value int64) {
	w.OpenElement(name)
	w.buffer = strconv.AppendInt(w.buffer, value, 10)
	w.CloseElement()
}

// AddBoolean writes an element that holds true or false.
func (w *Writer) AddBoolean(name string, value bool) { w.AddString(name, strconv.FormatBool(value)) }

// AddTime writes an element that holds a time given in Unix milliseconds. The
// time is truncated to seconds, so that it equals the Last-Modified header.
func (w *Writer) AddTime(name string, milliseconds int64) {
	w.OpenElement(name)
	w.buffer = time.UnixMilli(milliseconds).UTC().AppendFormat(w.buffer, time.RFC3339)
	w.buffer = append(w.buffer[:len(w.buffer)-len("Z")], ".000Z"...)
	w.CloseElement()
}
