package object

// IsInUnit reports whether k names an object, one of its versions or one of its key edits. These replicate as one unit.
func (k Key) IsInUnit() bool { return k.IsObjectOrVersion() || k.GetNamespace() == NamespaceKeyEdits }

// MakeUnitPrefix returns the start that is common to the records of object k in namespace.
func (k Key) MakeUnitPrefix(namespace Namespace) Key {
	return k.makeKey(namespace, escapeName(k.Name)+nameTerminator)
}
