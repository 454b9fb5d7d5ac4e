package s3xml

import (
	"encoding/xml"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"
)

var testSchema = Schema{"Delete": {"Object", "Quiet"}, "Object": {"Key"}}

func TestParseAcceptsWhatClientsSend(t *testing.T) {
	for document, expectedKey := range map[string]string{
		`<Delete><Object><Key>a</Key></Object></Delete>`:                                                                "a",
		"\uFEFF<?xml version=\"1.0\"?>\r\n<Delete xmlns='x>y'>\r\n <Object ><Key> a\r\nb </Key ></Object>\n</Delete>\n": " a\nb ",
		`<s:Delete xmlns:s="x"><!-- <Key> --><s:Object><s:Key>&lt;&amp;&#13;&#x1;é</s:Key></s:Object></s:Delete>`:       "<&\r\x01é",
		`<Delete><Quiet/><Object><Key>a<![CDATA[<&>]]>b</Key></Object></Delete>`:                                        "a<&>b",
	} {
		root, err := Parse(document, "Delete", testSchema)
		if err != nil {
			t.Errorf("Parse(%q): %v", document, err)
		} else if key := root.FindChild("Object").GetText("Key"); key != expectedKey {
			t.Errorf("Parse(%q) has key %q, expected %q", document, key, expectedKey)
		}
	}
}

func TestParseRejectsMalformedDocuments(t *testing.T) {
	for _, document := range []string{
		"", "text", "<Delete>", "<Delete></Other>", "<Other/>", "<Delete/><Delete/>", "<Delete/></Delete>", "<Delete/>text",
		"<Delete>text</Delete>", "<Delete><Unknown/></Delete>", "<Delete><Quiet><Key/></Quiet></Delete>",
		"<Delete a></Delete>", "<Delete a=b/>", "<Delete><Quiet>a & b</Quiet></Delete>", "<Delete><Quiet>&#xD800;</Quiet></Delete>",
		"<Delete><Quiet>\xff</Quiet></Delete>", `<!DOCTYPE d [<!ENTITY e "x">]><Delete><Quiet>&e;</Quiet></Delete>`,
		"<Delete>" + strings.Repeat("<Quiet/>", maxElementCount) + "</Delete>",
	} {
		if _, err := Parse(document, "Delete", testSchema); err == nil {
			t.Errorf("Parse(%.80q) succeeded, expected an error", document)
		}
	}
	if _, err := Parse(strings.Repeat("<a>", maxDepth+1)+strings.Repeat("</a>", maxDepth+1), "a", nil); err == nil {
		t.Errorf("Parse of %d levels succeeded, expected an error", maxDepth+1)
	}
}

func TestAnyTextSurvivesWritingAndParsing(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		text := rapid.String().Draw(t, "text")
		var writer Writer
		writer.Reset("Object", Namespace)
		writer.AddString("Key", text)
		root, err := Parse(string(writer.Finish()), "Object", testSchema)
		if err != nil || root.GetText("Key") != text {
			t.Fatalf("parsed key %q with error %v, expected %q", root.GetText("Key"), err, text)
		}
	})
}

type referenceElement struct {
	XMLName  xml.Name
	Text     string             `xml:",chardata"`
	Children []referenceElement `xml:",any"`
}

func (r referenceElement) convertElement() Element {
	element := Element{Name: r.XMLName.Local}
	if len(r.Children) == 0 {
		element.Text = r.Text
	}
	for _, child := range r.Children {
		element.Children = append(element.Children, child.convertElement())
	}
	return element
}

// FuzzParse requires the same tree as encoding/xml wherever both accept a document.
func FuzzParse(f *testing.F) {
	f.Add(`<?xml version="1.0"?><a x="1"><b>t&amp;&#x41;<![CDATA[<]]></b><!-- c --><c y='>'/></a>`)
	f.Add("<a>\r\n<b>\r</b></a>")
	f.Fuzz(func(t *testing.T, document string) {
		actual, err := Parse(document, "a", nil)
		var reference referenceElement
		if err != nil || strings.Contains(document, ":") || xml.Unmarshal([]byte(document), &reference) != nil {
			return
		}
		if expected := reference.convertElement(); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("Parse(%q) = %+v, expected %+v", document, actual, expected)
		}
	})
}
