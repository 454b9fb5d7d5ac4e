package shard

import (
	"cmp"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:tuple Account Settlement Tally SupersededKey

const (
	// MaxSupersededKeys is the number of superseded keys that a shard keeps per epoch.
	MaxSupersededKeys = 1000
	// MaxAccounts is the number of epochs whose accounts are kept. An account
	// with a backlog is always kept.
	MaxAccounts = 8
)

// Account counts the dirty entries of one epoch: those still unshipped, and
// what became of the others. Epoch 0 accounts for the copy to a rebuilt peer.
type Account struct {
	Epoch             object.Epoch
	BacklogObjects    int64
	BacklogBytes      int64
	SettledObjects    int64
	SettledBytes      int64
	SupersededObjects int64    // Settled objects with a superseded register.
	Applied           [4]int64 // Per register, in the order of object.RegisterNames.
	Superseded        [4]int64
}

// Settlement says what became of the registers that a dirty entry stood for.
type Settlement struct {
	Applied, Superseded object.Registers
}

// SupersededKey names an object with unshipped changes that lost to later writes.
type SupersededKey struct {
	Epoch     object.Epoch
	Key       object.Key
	Registers object.Registers
}

// Tally sums the settlements of dirty entries.
type Tally struct {
	Accounts       []Account // Increments; the backlog fields are unused.
	SupersededKeys []SupersededKey
}

// Add counts the settlement of entry.
func (t *Tally) Add(entry *DirtyEntry, settlement Settlement) {
	epoch := entry.Mark.Version.Epoch
	account := findAccount(&t.Accounts, epoch)
	account.SettledObjects++
	account.SettledBytes += entry.Size
	for index := range object.RegisterCount {
		account.Applied[index] += int64(settlement.Applied >> index & 1)
		account.Superseded[index] += int64(settlement.Superseded >> index & 1)
	}
	if settlement.Superseded != 0 {
		account.SupersededObjects++
		if len(t.SupersededKeys) < MaxSupersededKeys {
			t.SupersededKeys = append(t.SupersededKeys, SupersededKey{Epoch: epoch, Key: entry.Key, Registers: settlement.Superseded})
		}
	}
}

// findAccount returns the account of epoch, inserting it in order if necessary.
func findAccount(accounts *[]Account, epoch object.Epoch) *Account {
	index, found := slices.BinarySearchFunc(*accounts, epoch, func(a Account, e object.Epoch) int { return cmp.Compare(a.Epoch, e) })
	if !found {
		*accounts = slices.Insert(*accounts, index, Account{Epoch: epoch})
	}
	return &(*accounts)[index]
}

// openAccount returns the account of epoch, after evicting the oldest one if
// there are too many.
func (tx *transaction) openAccount(epoch object.Epoch) *Account {
	if accounts := tx.state.Accounts; len(accounts) > MaxAccounts && accounts[0].BacklogObjects == 0 && accounts[0].Epoch != epoch {
		for index := range min(accounts[0].SupersededObjects, MaxSupersededKeys) {
			tx.batch.Delete(makeSupersededKey(accounts[0].Epoch, uint64(index)))
		}
		tx.state.Accounts = slices.Delete(accounts, 0, 1)
	}
	return findAccount(&tx.state.Accounts, epoch)
}

func (tx *transaction) addTally(tally *Tally) {
	for _, increment := range tally.Accounts {
		account := tx.openAccount(increment.Epoch)
		keyCount := account.SupersededObjects
		for index := range tally.SupersededKeys {
			if key := &tally.SupersededKeys[index]; key.Epoch == account.Epoch && keyCount < MaxSupersededKeys {
				tx.setValue(makeSupersededKey(key.Epoch, uint64(keyCount)), key)
				keyCount++
			}
		}
		account.BacklogObjects -= increment.SettledObjects
		account.BacklogBytes -= increment.SettledBytes
		account.SettledObjects += increment.SettledObjects
		account.SettledBytes += increment.SettledBytes
		account.SupersededObjects += increment.SupersededObjects
		for index := range object.RegisterCount {
			account.Applied[index] += increment.Applied[index]
			account.Superseded[index] += increment.Superseded[index]
		}
	}
}

// ListSupersededKeys returns the first MaxSupersededKeys objects whose changes
// of epoch lost to later writes.
func (s *Shard) ListSupersededKeys(epoch object.Epoch) ([]SupersededKey, error) {
	var keys []SupersededKey
	err := scanValues(s.table.Load(), makeSupersededKey(epoch, 0), makeSupersededKey(epoch+1, 0), func(_ []byte, key *SupersededKey) bool {
		keys = append(keys, *key)
		return true
	})
	return keys, err
}
