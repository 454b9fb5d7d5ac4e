package object

// An edit with a precondition on the content is bound to the content version
// that satisfied it. A record keeps a bound edit only while it is in effect:
// content versions and unbound writes only rise, so one that either has overtaken
// can never take effect again.

// BindEdit returns record with the metadata registers of edit bound to its
// content. The other registers of edit must have the zero version.
func BindEdit(record, edit Record) Record {
	record.RemoveDerivedEdits()
	edited, unbound := record, record.WithoutBoundEdits()
	edited.raiseRegisters(&edit)
	edited.setUnbound(&unbound)
	edited.reviewDelegations(&record)
	return edited
}

// GetBoundRegisters returns the registers that hold a bound edit.
func (r *Record) GetBoundRegisters() Registers {
	unbound := r.WithoutBoundEdits()
	return r.FindNewerRegisters(&unbound)
}

// WithoutBoundEdits returns r with the highest unbound write in each register.
func (r *Record) WithoutBoundEdits() Record {
	result := *r
	if fields := r.Unbound; fields != nil {
		unbound := Record{Headers: fields.Headers, Tags: fields.Tags, ACL: fields.ACL}
		result.copyRegisters(&unbound, unbound.FindNewerRegisters(&Record{}))
		result.Unbound = nil
	}
	return result
}

// setUnbound marks the registers that are newer than those of unbound as bound edits.
func (r *Record) setUnbound(unbound *Record) {
	r.Unbound = nil
	if bound := r.FindNewerRegisters(unbound); bound != 0 {
		var kept Record
		kept.copyRegisters(unbound, bound)
		r.Unbound = &Fields{Headers: kept.Headers, Tags: kept.Tags, ACL: kept.ACL}
	}
}

func mergeBoundEdits(local, remote *Record) Record {
	unbound, remoteUnbound := local.WithoutBoundEdits(), remote.WithoutBoundEdits()
	unbound.raiseRegisters(&remoteUnbound)
	merged := unbound
	for _, source := range [...]*Record{local, remote} {
		if source.Content.Version == merged.Content.Version {
			merged.raiseRegisters(source)
		}
	}
	merged.setUnbound(&unbound)
	return merged
}

// GetLatestVersion returns the highest version of any register.
func (f *Fields) GetLatestVersion() Version {
	return MaxVersion(f.Headers.Version, MaxVersion(f.Tags.Version, f.ACL.Version))
}

// HasUnboundValues reports whether EraseUnboundValues would change r.
func (r *Record) HasUnboundValues() bool {
	fields := r.Unbound
	return fields != nil && (len(fields.Headers.Values) > 0 || len(fields.Tags.Values) > 0 || len(fields.Tags.Alternatives) > 0 || len(fields.Tags.ChangedNames) > 0 ||
		(len(fields.ACL.Grants) > 0 && fields.ACL.Delegation == nil))
}

// EraseUnboundValues empties the registers of Unbound, which must not be nil, and keeps their versions. It leaves
// an ACL with a Delegation, from which a merge derives the grants again. No content beneath those versions may arrive afterwards.
func (r *Record) EraseUnboundValues() {
	erased := *r.Unbound
	if erased.Headers.Values, erased.Tags.Values, erased.Tags.Alternatives, erased.Tags.ChangedNames = nil, nil, nil, nil; erased.ACL.Delegation == nil {
		erased.ACL.Grants = nil
	}
	r.Unbound = &erased
}
