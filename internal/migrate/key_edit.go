package migrate

import "github.com/epochstore/epochstore/internal/object"

// ApplyKeyEdit returns version with the registers of edit, a key edit of cluster version 2, if it is above base.
func ApplyKeyEdit(version object.Record, base object.Version, edit object.Record) object.Record {
	// A null delete marker shares its record with the version that it replaces, which the peer may have edited already.
	isNull := version.IsVisible() && version.GetVersionID() == object.NullVersionID
	if !version.HasContent() && !isNull || !version.Content.Version.After(base) {
		return version
	}
	edited := edit.FindNewerRegisters(new(object.NewTombstone(edit.Content.Version)))
	edit.SetVersions(object.AllRegisters&^edited, object.Version{})
	return object.Merge(version, edit)
}
