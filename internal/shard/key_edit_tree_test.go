package shard

import (
	"math/rand/v2"
	"reflect"
	"testing"

	"github.com/epochstore/epochstore/internal/object"
)

func TestEditTreeHasTheEffectOfEveryEdit(t *testing.T) {
	const maxSequence = 40
	random := rand.New(rand.NewPCG(1, 1))
	drawPosition := func(limit uint64) object.VersionID {
		position := object.VersionID{Version: object.Version{Epoch: 2, Sequence: random.Uint64N(limit)}}
		if random.IntN(4) == 0 {
			position.Source = object.Version{Epoch: 1, Sequence: random.Uint64N(3)}
		}
		return position
	}
	drawGrants := func() (grants object.Grants) {
		for _, grantee := range []object.UserID{object.AllUsers, "guest"} {
			if choice := random.IntN(10); choice == 1 {
				grants = append(grants, object.Grant{Grantee: grantee, Permission: object.PermissionRead})
			} else if choice > 1 {
				grants = append(grants, object.Grant{Grantee: grantee, Permission: object.PermissionFullControl})
			}
		}
		return grants
	}
	for iteration := range 20_000 {
		var edits keyEdits
		for sequence := 1 + random.Uint64N(maxSequence); sequence < maxSequence; sequence += 1 + random.Uint64N(4) {
			edit := &keyEdit{target: drawPosition(sequence), KeyEdit: object.KeyEdit{
				Version: object.Version{Epoch: 2, Sequence: sequence}, Found: drawPosition(sequence), Flags: object.KeyEditFlags(random.IntN(int(object.KeyEditIsSnapshot))),
			}}
			edit.record.ACL.Grants, edit.source.ACL.Grants, edit.record.ACL.Version = drawGrants(), drawGrants(), edit.Found.Version
			edit.record.SetVersions(object.Registers(random.IntN(int(object.AllRegisters)+1)), edit.Version)
			edits = append(edits, edit)
		}
		position, actual := drawPosition(maxSequence), object.Record{ACL: object.ACL{Grants: drawGrants()}}
		if actual.SetVersions(object.AllRegisters, position.Version); random.IntN(3) == 0 {
			actual.ACL = object.ACL{Version: object.Version{Epoch: 3}, Grants: drawGrants(), Delegation: &object.Delegation{Found: position.Version, Base: actual.ACL}}
		}
		end := random.IntN(len(edits) + 1)
		start, expected := random.IntN(end+1), actual
		for _, edit := range edits[start:end] {
			edit.applyTo(&expected, position)
		}
		if buildEditTree(edits).applyEdits(&actual, position, start, end); !reflect.DeepEqual(actual, expected) {
			t.Fatalf("in iteration %d, the version at %v is %+v, expected %+v", iteration, position, actual, expected)
		}
	}
}
