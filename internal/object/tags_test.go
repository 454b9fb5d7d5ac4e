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
