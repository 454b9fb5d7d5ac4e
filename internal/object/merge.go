package object

// Registers is a set of the four registers of a record.
type Registers uint8

// The registers, in the order of Record.GetVersions.
const (
	ContentRegister Registers = 1 << iota
	HeadersRegister
	TagsRegister
	ACLRegister
	AllRegisters = ContentRegister | HeadersRegister | TagsRegister | ACLRegister
)

// RegisterCount is the number of registers in a record.
const RegisterCount = 4

// RegisterNames names the registers in the order of Record.GetVersions.
var RegisterNames = [RegisterCount]string{"content", "headers", "tags", "acl"}

// Has reports whether the set contains any register of other.
func (s Registers) Has(other Registers) bool { return s&other != 0 }

// ListNames returns the RegisterNames of the set. The result is not nil.
func (s Registers) ListNames() []string {
	names := []string{}
	for index, name := range RegisterNames {
		if s.Has(1 << index) {
			names = append(names, name)
		}
	}
	return names
}

// Versions holds the versions of content, headers, tags and ACL.
type Versions [RegisterCount]Version

// Append appends the versions to buffer, separated by commas.
func (v Versions) Append(buffer []byte) []byte {
	for _, version := range v {
		buffer = append(version.Append(buffer), ',')
	}
	return buffer[:len(buffer)-1]
}

// GetVersions returns the version of each register.
func (r *Record) GetVersions() Versions {
	return Versions{r.Content.Version, r.Headers.Version, r.Tags.Version, r.ACL.Version}
}

// GetLatestVersion returns the highest version of any register, including those of Content.Lock.
func (r *Record) GetLatestVersion() Version {
	latest := MaxVersion(MaxVersion(r.Content.Version, r.Headers.Version), MaxVersion(r.Tags.Version, r.ACL.Version))
	if r.Content.Lock != nil {
		return MaxVersion(latest, r.Content.Lock.GetLatestVersion())
	}
	return latest
}

// SetVersions stamps the given registers with version.
func (r *Record) SetVersions(registers Registers, version Version) {
	for index, target := range [RegisterCount]*Version{&r.Content.Version, &r.Headers.Version, &r.Tags.Version, &r.ACL.Version} {
		if registers.Has(1 << index) {
			*target = version
		}
	}
}

// FindNewerRegisters returns the registers whose version is higher in r than in other.
func (r *Record) FindNewerRegisters(other *Record) Registers {
	var newer Registers
	otherVersions := other.GetVersions()
	for index, version := range r.GetVersions() {
		if version.After(otherVersions[index]) {
			newer |= 1 << index
		}
	}
	return newer
}

// FindDifferentRegisters returns the registers whose versions differ between r and other.
func (r *Record) FindDifferentRegisters(other *Record) Registers {
	return r.FindNewerRegisters(other) | other.FindNewerRegisters(r)
}

// Merge returns the record that holds the higher version of each register,
// counting a bound edit only if its content is the result's, and cancelling a
// Delegation whose authority was stale. It is commutative, associative and idempotent.
// A tombstone keeps metadata that is newer than the
// delete, because that metadata also governs any content between the two
// versions that has yet to arrive.
//
// ExplicitDate is not a register: the result has that of local. See MergeDates.
func Merge(local, remote Record) Record {
	local.RemoveDerivedEdits()
	remote.RemoveDerivedEdits()
	mergeLocks(&local.Content, &remote.Content)
	if local.Unbound != nil || remote.Unbound != nil || local.ACL.Delegation != nil || remote.ACL.Delegation != nil {
		merged := mergeBoundEdits(&local, &remote)
		merged.reviewDelegations(&local, &remote)
		merged.propagateCancellations()
		return merged
	}
	local.raiseRegisters(&remote)
	return local
}

// raiseRegisters copies the registers whose version is higher in source.
func (r *Record) raiseRegisters(source *Record) {
	r.copyRegisters(source, source.FindNewerRegisters(r))
}

func (r *Record) copyRegisters(source *Record, registers Registers) {
	if registers.Has(ContentRegister) {
		r.Content = source.Content
	}
	if registers.Has(HeadersRegister) {
		r.Headers = source.Headers
	}
	if registers.Has(TagsRegister) {
		r.Tags = source.Tags
	}
	if registers.Has(ACLRegister) {
		r.ACL = source.ACL
	}
}
