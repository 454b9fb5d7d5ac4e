package shard

import "github.com/epochstore/epochstore/internal/object"

//msgp:ignore SupersededKey

// MaxSupersededKeys bounds the result of ListSupersededKeys.
const MaxSupersededKeys = 1000

// SupersededKey names an object with unshipped changes that lost to later writes.
type SupersededKey struct {
	Key       object.Key
	Registers object.Registers
}

// ListSupersededKeys returns the first superseded keys in the drain log of epoch.
func (s *Shard) ListSupersededKeys(epoch object.Epoch) (keys []SupersededKey, err error) {
	for page := (DrainLogPage{}); ; {
		page, err = s.ReadDrainLog(epoch, KeyFilter{}, page.Next)
		for _, key := range page.Keys {
			if key.Result.Superseded != 0 && len(keys) < MaxSupersededKeys {
				keys = append(keys, SupersededKey{key.Key, key.Result.Superseded})
			}
		}
		if err != nil || page.Next == 0 {
			return keys, err
		}
	}
}
