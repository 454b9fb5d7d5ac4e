package object

import "testing"

func FuzzVersionID(f *testing.F) {
	f.Add("a\x00\x00b", uint32(1), uint64(7), "null")
	f.Add("photo", uint32(2), uint64(0), "ffffffffffffffffffffffff00000000")
	f.Fuzz(func(t *testing.T, name string, epoch uint32, sequence uint64, text string) {
		key, id := Key{Bucket: 3, Name: name}, VersionID{Version: Version{Epoch: Epoch(max(epoch, 1)), Sequence: sequence}}
		if epoch > 1 && sequence%2 == 0 {
			id.Source = Version{Epoch: Epoch(epoch - 1), Sequence: ^sequence}
		}
		if parsed, err := key.ParseVersionID(key.FormatVersionID(id)); parsed != id || err != nil {
			t.Errorf("ID %v parses as %v with error %v", id, parsed, err)
		}
		if parsed, _ := (Key{Bucket: 4, Name: name}).ParseVersionID(key.FormatVersionID(id)); parsed != foreignVersionID {
			t.Errorf("ID %v selects %v in another bucket", id, parsed)
		}
		if stored := key.MakeVersionKey(id); stored.GetObjectKey() != key || stored.GetVersionID() != id {
			t.Errorf("the key %q of version %v does not decode", stored.Name, id)
		}
		if parsed, err := key.ParseVersionID(text); err == nil && parsed == CurrentVersionID {
			t.Errorf("%q selects the current version", text)
		}
	})
}
