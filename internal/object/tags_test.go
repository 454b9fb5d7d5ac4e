package object

import (
	"reflect"
	"testing"
)

func TestBaseVersionOfTagsIsEncodedAndReset(t *testing.T) {
	var decoded Tags
	for _, baseVersion := range []Version{{Epoch: 1, Sequence: 2}, {}} {
		tags := Tags{Values: []Pair{{Name: "shared", Value: "no"}}, BaseVersion: baseVersion}
		data, err := tags.MarshalMsg(nil)
		if err == nil {
			data, err = decoded.UnmarshalMsg(data)
		}
		if err != nil || len(data) != 0 || !reflect.DeepEqual(decoded, tags) {
			t.Errorf("decoded %+v with %d bytes left and error %v, expected %+v", decoded, len(data), err, tags)
		}
	}
}

func TestAlternativeTagsAndChangedNamesAreEncodedAndReset(t *testing.T) {
	var decoded Tags
	alternatives, names := [][]Pair{nil, {{Name: "shared", Value: "yes"}}}, []string{"album", "shared"}
	for _, tags := range []Tags{{Alternatives: alternatives, ChangedNames: names}, {Alternatives: alternatives}, {ChangedNames: names}, {}} {
		tags.Values = []Pair{{Name: "shared", Value: "no"}}
		data, err := tags.MarshalMsg(nil)
		if len(data) > tags.Msgsize() {
			t.Errorf("the encoding has %d bytes, expected at most Msgsize = %d", len(data), tags.Msgsize())
		}
		if err == nil {
			data, err = decoded.UnmarshalMsg(data)
		}
		if err != nil || len(data) != 0 || !reflect.DeepEqual(decoded, tags) {
			t.Errorf("decoded %+v with %d bytes left and error %v, expected %+v", decoded, len(data), err, tags)
		}
	}
}

func TestAlternativeTagsBeneathBoundEditAreErased(t *testing.T) {
	record := Record{Tags: Tags{Alternatives: [][]Pair{{{Name: "shared", Value: "yes"}}}}}
	record.SetVersions(AllRegisters, Version{1, 1})
	if record = BindEdit(record, Record{Tags: Tags{Version: Version{1, 2}}}); !record.HasUnboundValues() || record.Tags.Alternatives != nil {
		t.Fatalf("the tags are %+v above %+v, expected alternatives only beneath the edit", record.Tags, record.Unbound)
	}
	if record.EraseUnboundValues(); record.Unbound.Tags.Alternatives != nil {
		t.Errorf("the alternatives %v remain after EraseUnboundValues", record.Unbound.Tags.Alternatives)
	}
}
