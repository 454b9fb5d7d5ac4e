package shard

import (
	"maps"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/storage/rowstore"
)

// EditFlags selects the rules of an OperationEdit. They keep an edit that was based on
// a stale read from harming changes of an older epoch that have yet to drain.
type EditFlags uint8

// The flags of an edit.
const (
	// EditBound makes the edit apply only to the content that the record has now.
	EditBound EditFlags = 1 << iota
	// EditAllowsAbsentKey lets the edit succeed without an object if an upload of an older
	// epoch could still arrive. It then governs that upload, and creates no object.
	EditAllowsAbsentKey
	// EditKeepsRestatedGrants leaves the ACL register alone if the edit only repeats its
	// grants, so that it cannot undo an unshipped revocation.
	EditKeepsRestatedGrants
)

// editRecord runs an OperationEdit on row.
func (w *Write) editRecord(tx *transaction, row *recordRow, result *WriteResult) (WriteStatus, error) {
	if !row.Record.IsVisible() {
		row.assumeTombstone(tx.state.Stable)
		if w.EditFlags&EditAllowsAbsentKey == 0 || row.Record.Content.Version.Epoch >= tx.state.Version.Epoch {
			return StatusNoSuchKey, nil
		}
	}
	if status := w.Condition.evaluate(&row.Record); status != StatusApplied {
		return status, nil
	}
	registers := w.selectRegisters(&row.Record)
	if registers.Has(object.HeadersRegister) {
		result.ETag = row.Record.Content.GetETag()
	}
	return StatusApplied, w.writeRegisters(tx, row, &row.Record, w.Record, registers, rowstore.Body{}, result)
}

// selectRegisters returns the registers of record that the edit writes.
func (w *Write) selectRegisters(record *object.Record) object.Registers {
	registers := w.Registers &^ object.ContentRegister
	if w.EditFlags&EditKeepsRestatedGrants != 0 && restatesGrants(record, w.Record.ACL.Grants) {
		registers &^= object.ACLRegister
	}
	return registers
}

// restatesGrants reports whether grants give anyone but the owner a permission, and equal the ACL of record.
func restatesGrants(record *object.Record, grants []object.Grant) bool {
	collectPermissions := func(grants []object.Grant) map[object.UserID]object.Permission {
		permissions := map[object.UserID]object.Permission{}
		for _, grant := range grants {
			permissions[grant.Grantee] |= grant.Permission
		}
		delete(permissions, record.Content.Owner)
		return permissions
	}
	requested := collectPermissions(grants)
	return len(requested) > 0 && maps.Equal(requested, collectPermissions(record.ACL.Grants))
}
