package multiraft

// IsEmptyOrRestored reports whether the replica has never had a term of its group, or has IsRestored.
func (s Status) IsEmptyOrRestored() bool {
	return s.IsRestored || s.Term <= getInitialTerm(getIncarnation(s.Term))
}
