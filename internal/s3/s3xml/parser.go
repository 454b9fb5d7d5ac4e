// Package s3xml reads and writes the XML of the S3 protocol.
//
// encoding/xml cannot carry every key: it replaces control characters when it
// writes and rejects references to them when it reads. It also uses reflection
// on the path of every tag edit. This package handles only what S3 documents
// use. It has no DTDs, and it discards attributes and namespace prefixes.
package s3xml

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"unicode/utf8"
)

// The limits admit the largest request, a completion of 10,000 parts that each repeat the five elements of ListParts.
const (
	maxDepth        = 8
	maxElementCount = 1 + 10_000*(1+5)
	whitespace      = " \t\r\n"
)

var errTruncated = errors.New("the document ends early")

// Element is a parsed element.
type Element struct {
	Name     string
	Text     string // Empty if the element has children.
	Children []Element
}

// FindChild returns the first child with the name, or nil.
func (e *Element) FindChild(name string) *Element {
	for index := range e.Children {
		if e.Children[index].Name == name {
			return &e.Children[index]
		}
	}
	return nil
}

// GetText returns the text of the first child with the name, or "".
func (e *Element) GetText(name string) string {
	if child := e.FindChild(name); child != nil {
		return child.Text
	}
	return ""
}

// Schema maps the name of an element to the names of its permitted children.
// An element that is not listed may hold only text.
type Schema map[string][]string

// Parse parses a UTF-8 document whose root element is named root. An element
// that schema does not permit is an error, so that a misspelled or unsupported
// setting is never ignored. A nil schema permits everything.
func Parse(document, root string, schema Schema) (Element, error) {
	if !utf8.ValidString(document) {
		return Element{}, errors.New("the document is not valid UTF-8")
	}
	document = strings.TrimPrefix(document, "\uFEFF")
	document = strings.ReplaceAll(strings.ReplaceAll(document, "\r\n", "\n"), "\r", "\n")
	p := parser{input: document, schema: schema}
	var container Element
	if err := p.parseContent(&container, 0); err != nil {
		return Element{}, err
	}
	if p.input != "" || len(container.Children) != 1 || container.Children[0].Name != root {
		return Element{}, fmt.Errorf("the document is not a single <%s> element", root)
	}
	return container.Children[0], nil
}

type parser struct {
	input        string // What remains to be parsed.
	schema       Schema
	elementCount int
}

func (p *parser) skipPrefix(prefix string) (found bool) {
	p.input, found = strings.CutPrefix(p.input, prefix)
	return found
}

// readUntil returns the input before terminator, and consumes both.
func (p *parser) readUntil(terminator string) (string, error) {
	text, rest, found := strings.Cut(p.input, terminator)
	if !found {
		return "", errTruncated
	}
	p.input = rest
	return text, nil
}

// parseContent parses up to the end tag of element or the end of the input.
func (p *parser) parseContent(element *Element, depth int) error {
	var text textBuilder
	for p.input != "" && !strings.HasPrefix(p.input, "</") {
		var piece string
		var err error
		switch {
		case p.skipPrefix("&"):
			piece, err = p.parseReference()
		case p.input[0] != '<':
			end := strings.IndexAny(p.input, "<&")
			if end < 0 {
				end = len(p.input)
			}
			piece, p.input = p.input[:end], p.input[end:]
		case p.skipPrefix("<![CDATA["):
			piece, err = p.readUntil("]]>")
		case p.skipPrefix("<!--"):
			_, err = p.readUntil("-->")
		case p.skipPrefix("<?"):
			_, err = p.readUntil("?>")
		default:
			err = p.parseChild(element, depth)
		}
		if err != nil {
			return err
		}
		text.addPiece(piece)
	}
	if len(element.Children) == 0 && p.schema[element.Name] == nil {
		element.Text = text.getText()
	} else if strings.Trim(text.getText(), whitespace) != "" {
		return fmt.Errorf("<%s> contains text where only elements are permitted", element.Name)
	}
	return nil
}

func (p *parser) parseChild(parent *Element, depth int) error {
	if p.elementCount++; p.elementCount > maxElementCount || depth == maxDepth {
		return fmt.Errorf("the document exceeds %d elements or %d levels", maxElementCount, maxDepth)
	}
	qualifiedName, isEmpty, err := p.parseStartTag()
	if err != nil {
		return err
	}
	child := Element{Name: qualifiedName[strings.IndexByte(qualifiedName, ':')+1:]}
	if depth > 0 && p.schema != nil && !slices.Contains(p.schema[parent.Name], child.Name) {
		return fmt.Errorf("<%.64s> is not supported in <%.64s>", child.Name, parent.Name)
	}
	if !isEmpty {
		if err := p.parseContent(&child, depth+1); err != nil {
			return err
		}
		endTag, err := p.readUntil(">")
		if err != nil {
			return err
		}
		if strings.TrimRight(endTag[len("</"):], whitespace) != qualifiedName {
			return fmt.Errorf("<%.64s> is closed by %.64s>", qualifiedName, endTag)
		}
	}
	parent.Children = append(parent.Children, child)
	return nil
}

func (p *parser) parseStartTag() (name string, isEmpty bool, err error) {
	end := strings.IndexAny(p.input, whitespace+"/>")
	if end < 0 {
		return "", false, errTruncated
	}
	name, p.input = p.input[len("<"):end], p.input[end:]
	if name == "" || name[0] == '!' {
		return "", false, errors.New("the document has a DTD or an element without a name")
	}
	for {
		p.input = strings.TrimLeft(p.input, whitespace)
		if isEmpty = p.skipPrefix("/>"); isEmpty || p.skipPrefix(">") {
			return name, isEmpty, nil
		}
		attribute, err := p.readUntil("=")
		p.input = strings.TrimLeft(p.input, whitespace)
		switch {
		case err != nil || strings.ContainsAny(attribute, "<>"):
			err = errTruncated
		case p.skipPrefix(`"`):
			_, err = p.readUntil(`"`)
		case p.skipPrefix("'"):
			_, err = p.readUntil("'")
		default:
			err = errTruncated
		}
		if err != nil {
			return "", false, fmt.Errorf("the start tag of <%.64s> is malformed", name)
		}
	}
}

func (p *parser) parseReference() (string, error) {
	name, err := p.readUntil(";")
	if err != nil {
		return "", errors.New("an ampersand is not escaped as &amp;")
	}
	if index := slices.Index([]string{"lt", "gt", "amp", "quot", "apos"}, name); index >= 0 {
		return `<>&"'`[index : index+1], nil
	}
	digits, isNumeric := strings.CutPrefix(name, "#")
	base := 10
	if hexDigits, isHex := strings.CutPrefix(digits, "x"); isHex {
		digits, base = hexDigits, 16
	}
	code, err := strconv.ParseUint(digits, base, 21)
	if !isNumeric || err != nil || !utf8.ValidRune(rune(code)) {
		return "", fmt.Errorf("&%.16s; is not a character reference", name)
	}
	return string(rune(code)), nil
}

// textBuilder concatenates strings, and copies nothing if there is only one.
type textBuilder struct {
	first string
	rest  []byte
}

func (b *textBuilder) addPiece(piece string) {
	if b.first == "" {
		b.first = piece
	} else {
		b.rest = append(b.rest, piece...)
	}
}

func (b *textBuilder) getText() string { return b.first + string(b.rest) }
