package object

import "slices"

//msgp:vartuple Delegation

// Delegation accompanies an ACL edit that only the object's own owner, ACL or tags authorized, while
// an older epoch was undrained. That epoch may already have replaced them. Its write then cancels the edit.
// It also accompanies a self-copy with ResetGrants, and the edit that restates those.
//
// A cancelled edit keeps its version. It adds no grant to the ACL beneath it, and restores none that it removed.
// Consecutive such edits of one epoch form a chain, which has one Delegation and is cancelled whole.
type Delegation struct {
	// Authority has the version of each register that authorized the chain, and HighestVersion for the others.
	Authority Versions
	Found     Version // Of the ACL that the chain's first edit replaced.
	Kept      Grants  // What every edit of the chain granted.
	// Base is the highest known write of the ACL beneath the chain. If it is a bound edit, BaseContent is the version of its content.
	Base        ACL
	BaseContent Version
	IsCancelled bool
	// If a self-copy had inherited the ACL at Found, these are its Origin and Grants. Version does not identify such an ACL.
	FoundOrigin Version
	FoundGrants Grants
	// UnboundBase replaces Base when newer content arrives: it is Base as if no bound edit had been made.
	// It is zero if Base holds no bound edit at any depth, and in a nested Delegation.
	UnboundBase ACL
}

// aclIndex is the index of the ACL in Versions.
const aclIndex = RegisterCount - 1

// NewDelegation returns the Delegation of an edit in epoch that sets grants, and that the given registers of found authorized.
func NewDelegation(found *Record, authority Registers, epoch Epoch, grants Grants) *Delegation {
	stored := *found
	stored.RemoveDerivedEdits() // A key edit is the Base only while it reaches this version.
	if found.ACL.IsCancelled() && found.ACL.Version == stored.ACL.Version {
		stored.ACL = found.ACL // The edit does not rely on the grants that a key edit has already cancelled.
	}
	delegation := Delegation{
		Authority: Versions{HighestVersion, HighestVersion, HighestVersion, HighestVersion},
		Found:     found.ACL.Version, Kept: grants, Base: stored.ACL, BaseContent: stored.getBoundACLContent(),
	}
	if found.ACL.Origin != (Version{}) {
		delegation.FoundOrigin, delegation.FoundGrants = found.ACL.Origin, found.ACL.Grants
	}
	if chain := found.ACL.Delegation; chain != nil && !chain.IsCancelled && found.ACL.Version.Epoch == epoch {
		delegation = *chain
		delegation.Kept = IntersectGrants(grants, chain.Kept)
	}
	for index, version := range found.GetVersions() {
		if authority.Has(1 << index) {
			delegation.Authority[index] = MinVersion(delegation.Authority[index], version)
		}
	}
	return &delegation
}

// AddAuthority makes d also depend on the registers that authorized other, which may be nil.
func (d *Delegation) AddAuthority(other *Delegation) {
	if other == nil {
		return
	}
	for index, version := range other.Authority {
		d.Authority[index] = MinVersion(d.Authority[index], version)
	}
}

// GetDelegationDepth returns the deepest nesting of delegations in the ACL of r, or beneath its bound edit.
func (r *Record) GetDelegationDepth() int {
	return max(r.ACL.Delegation.getDepth(), r.getUnboundACL().Delegation.getDepth())
}

func (d *Delegation) getDepth() int {
	if d == nil {
		return 0
	}
	return 1 + max(d.Base.Delegation.getDepth(), d.UnboundBase.Delegation.getDepth())
}

// IsCancelled reports whether a is an edit whose authority was stale.
func (a *ACL) IsCancelled() bool { return a.Delegation != nil && a.Delegation.IsCancelled }

// HasLaterCancellation reports whether a is cancelled and other, a state of the same edit, lacks that or a write beneath it.
// Each such write can change the grants of a cancelled edit, without raising its version.
func (a *ACL) HasLaterCancellation(other *ACL) bool {
	if !a.IsCancelled() || !other.IsCancelled() {
		return a.IsCancelled()
	}
	base, otherBase := &a.Delegation.Base, &other.Delegation.Base
	return base.Version.After(otherBase.Version) || (base.Version == otherBase.Version && base.HasLaterCancellation(otherBase))
}

// CancelDelegation cancels the edit in r.ACL, which must have a Delegation.
func (r *Record) CancelDelegation() {
	r.ACL.Delegation = new(*r.ACL.Delegation)
	r.ACL.Delegation.IsCancelled = true
	r.reviewDelegations()
}

// FindCancelledRegisters returns the registers that hold an edit which merged, a later state of r, has cancelled.
func (r *Record) FindCancelledRegisters(merged *Record) Registers {
	cancelled := r.FindNewerRegisters(merged) // Only a bound edit gives way to a lower version.
	// A self-copy that makes the object private loses nothing when it is cancelled.
	isReset := len(r.ACL.ResetGrants) > 0 && !r.ACL.Grants.IsShared(r.Content.Owner)
	if merged.ACL.Version == r.ACL.Version && merged.ACL.IsCancelled() && !r.ACL.IsCancelled() && !isReset {
		cancelled |= ACLRegister
	}
	return cancelled
}

// HasSameDelegations reports whether r and other agree on every Delegation. A merge can change one without raising a version.
func (r *Record) HasSameDelegations(other *Record) bool {
	return r.ACL.Delegation.hasSameBases(other.ACL.Delegation) && r.getUnboundACL().Delegation.hasSameBases(other.getUnboundACL().Delegation)
}

// hasSameBases is isEqual, and also compares UnboundBase.
func (d *Delegation) hasSameBases(other *Delegation) bool {
	return d.isEqual(other) && (d == nil || (d.UnboundBase.Version == other.UnboundBase.Version && d.UnboundBase.Delegation.isEqual(other.UnboundBase.Delegation)))
}

func (d *Delegation) isEqual(other *Delegation) bool {
	if d == nil || other == nil {
		return d == other
	}
	return d.IsCancelled == other.IsCancelled && d.Base.Version == other.Base.Version && d.Base.Delegation.isEqual(other.Base.Delegation)
}

func (r *Record) getUnboundACL() *ACL {
	if r.Unbound != nil && r.Unbound.ACL.Version != (Version{}) {
		return &r.Unbound.ACL
	}
	return &r.ACL
}

// getBoundACLContent returns the content version to which the ACL is bound, or zero.
func (r *Record) getBoundACLContent() Version {
	if r.getUnboundACL() != &r.ACL {
		return r.Content.Version
	}
	return Version{}
}

// reviewDelegations updates the delegations of r, the merge of sources, with the writes that it has overwritten.
func (r *Record) reviewDelegations(sources ...*Record) {
	if r.ACL = r.ACL.reviewDelegation(r.Content.Version, sources); r.Unbound != nil {
		r.Unbound = &Fields{Headers: r.Unbound.Headers, Tags: r.Unbound.Tags, ACL: r.Unbound.ACL.reviewDelegation(r.Content.Version, sources)}
	}
}

// propagateCancellations merges r with itself until that cancels no further edit. An edit beneath a bound one is
// also in r.Unbound, above other writes, and may have been cancelled in only one of the two.
func (r *Record) propagateCancellations() {
	const maxPassCount = 8 // It bounds the time of one merge. The next merge continues.
	isChanged := r.Unbound != nil && r.Unbound.ACL.Delegation != nil
	for pass := 0; pass < maxPassCount && isChanged; pass++ {
		previous := *r
		r.reviewDelegations(&previous)
		isChanged = !r.HasSameDelegations(&previous)
	}
}

// reviewDelegation returns a with the writes of sources merged beneath it, except the edits that are bound to a lower version than content.
func (a ACL) reviewDelegation(content Version, sources []*Record) ACL {
	if a.Delegation == nil {
		return a
	}
	if content.After(a.Version) { // a is in the record of a key edit, and applies to the content of another record.
		content = Version{}
	}
	isReplaced := func(boundContent Version) bool { return boundContent != Version{} && content.After(boundContent) }
	selectBase := func(acl ACL) ACL {
		if isReplaced(acl.findBaseContent()) {
			return acl.revertToUnboundBase()
		}
		return acl
	}
	reviewed := selectBase(a)
	for _, source := range sources {
		if boundContent := source.getBoundACLContent(); !isReplaced(boundContent) {
			reviewed = reviewed.raiseBase(selectBase(source.ACL), boundContent)
		}
		reviewed = reviewed.raiseBase(selectBase(*source.getUnboundACL()), Version{})
	}
	if reviewed = reviewed.cancelIfStale(sources); reviewed.findBaseContent() != (Version{}) {
		unbound := a.revertToUnboundBase()
		for _, source := range sources {
			unbound = unbound.raiseBase(source.getUnboundACL().revertToUnboundBase(), Version{})
		}
		reviewed.Delegation.UnboundBase = unbound.cancelIfStale(nil).Delegation.Base
	}
	return reviewed
}

// findBaseContent returns the content version of the bound edits beneath a, or zero if there is none.
func (a ACL) findBaseContent() Version {
	for d := a.Delegation; d != nil; d = d.Base.Delegation {
		if d.BaseContent != (Version{}) {
			return d.BaseContent
		}
	}
	return Version{}
}

// revertToUnboundBase returns a as it is once the content has been replaced: cancelled at every depth, and above no bound edit.
// The caller must derive its grants with cancelIfStale.
func (a ACL) revertToUnboundBase() ACL {
	if a.Delegation == nil {
		return a
	}
	delegation := *a.Delegation
	if a.findBaseContent() != (Version{}) {
		delegation.Base = delegation.UnboundBase
	}
	delegation.Base, delegation.BaseContent, delegation.UnboundBase = delegation.Base.revertToUnboundBase(), Version{}, ACL{}
	delegation.IsCancelled = true
	a.Delegation = &delegation
	return a
}

// raiseBase returns a with the write other merged into its base. boundContent is as Delegation.BaseContent.
func (a ACL) raiseBase(other ACL, boundContent Version) ACL {
	if a.Delegation == nil || other.Version.After(a.Version) {
		return a
	}
	delegation := *a.Delegation
	a.Delegation = &delegation
	isInChain := other.Version.Epoch == a.Version.Epoch && other.Version.After(delegation.Found) && other.Origin == (Version{})
	// This implies isInChain unless Found is malformed. Beneath itself, such an edit would double the depth in each merge.
	isSameEdit := other.Version == a.Version && other.Delegation != nil
	if isInChain || isSameEdit {
		if other.Delegation == nil {
			return a
		}
		delegation.IsCancelled = delegation.IsCancelled || other.IsCancelled()
		other, boundContent = other.Delegation.Base, other.Delegation.BaseContent
	}
	previous := delegation.Base
	if other.Version.After(previous.Version) {
		delegation.Base, delegation.BaseContent, other, boundContent = other, boundContent, previous, delegation.BaseContent
	}
	delegation.Base = delegation.Base.raiseBase(other, boundContent)
	delegation.followCancelledBase(previous)
	return a
}

// followCancelledBase cancels d if it relied on the grants of an edit, which a cancellation has changed from those of previous.
func (d *Delegation) followCancelledBase(previous ACL) {
	if d.Authority[aclIndex] != HighestVersion && d.Base.IsCancelled() && !d.Base.Delegation.isEqual(previous.Delegation) {
		d.IsCancelled = true
	}
}

// followInheritedBase cancels d if it relied on the ACL that a self-copy had inherited, and the copy has since inherited another.
func (d *Delegation) followInheritedBase() {
	isInherited := d.FoundOrigin != Version{} && d.Base.Origin != Version{} && !d.Found.After(d.Base.Version)
	if isInherited && d.Authority[aclIndex] != HighestVersion && (d.Base.Origin != d.FoundOrigin || !slices.Equal(d.Base.Grants, d.FoundGrants)) {
		d.IsCancelled = true
	}
}

// cancelIfStale returns a copy of a without UnboundBase. It is cancelled if one of sources shows that an older epoch has replaced its authority.
func (a ACL) cancelIfStale(sources []*Record) ACL {
	if a.Delegation == nil {
		return a
	}
	delegation := *a.Delegation
	delegation.Base, delegation.UnboundBase = delegation.Base.cancelIfStale(sources), ACL{}
	delegation.followCancelledBase(a.Delegation.Base)
	delegation.followInheritedBase()
	for _, source := range sources {
		versions := source.GetVersions()
		versions[aclIndex] = delegation.Base.Version
		for index, version := range versions {
			if version.After(delegation.Authority[index]) && version.Epoch < a.Version.Epoch {
				delegation.IsCancelled = true
			}
		}
	}
	if a.Delegation = &delegation; delegation.IsCancelled {
		a.Grants = IntersectGrants(delegation.Kept, delegation.Base.Grants)
	}
	return a
}
