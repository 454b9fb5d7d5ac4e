package object

//msgp:vartuple Lock Retention

// Lock holds the object lock registers of one version. They belong to its content, so no write
// to another version reaches them, and they end with it. It is immutable once a Content points to it.
type Lock struct {
	Retention Retention
	LegalHold LegalHold
	// Each of these is zero until an edit replaces the value of the upload.
	RetentionVersion, LegalHoldVersion Version
}

// Retention protects a version until a date. Its zero value is no retention.
type Retention struct {
	Mode  RetentionMode
	Until int64 // Unix milliseconds.
}

// RetentionMode is S3's name for the mode of a Retention.
type RetentionMode string

// The values of RetentionMode.
const (
	RetentionGovernance RetentionMode = "GOVERNANCE"
	RetentionCompliance RetentionMode = "COMPLIANCE"
)

// IsValid reports whether m is one of the values.
func (m RetentionMode) IsValid() bool { return m == RetentionGovernance || m == RetentionCompliance }

// LegalHold is S3's name for the status of a legal hold. It is empty if none was ever set.
type LegalHold string

// The values of LegalHold.
const (
	LegalHoldOn  LegalHold = "ON"
	LegalHoldOff LegalHold = "OFF"
)

// IsValid reports whether h is one of the values.
func (h LegalHold) IsValid() bool { return h == LegalHoldOn || h == LegalHoldOff }

// AllowsChange reports whether next may replace r at now, in Unix milliseconds.
func (r Retention) AllowsChange(next Retention, now int64, bypassesGovernance bool) bool {
	isExtension := next.Mode == r.Mode && next.Until >= r.Until
	return isExtension || r.Mode == "" || r.Until <= now || (r.Mode == RetentionGovernance && bypassesGovernance)
}

// GetLock returns the zero Lock if c has none.
func (c *Content) GetLock() Lock {
	if c.Lock == nil {
		return Lock{}
	}
	return *c.Lock
}

// AllowsRemoval reports whether the version may be removed at now, in Unix milliseconds. l may be nil.
func (l *Lock) AllowsRemoval(now int64, bypassesGovernance bool) bool {
	return l == nil || (l.LegalHold != LegalHoldOn && l.Retention.AllowsChange(Retention{}, now, bypassesGovernance))
}

// GetLatestVersion returns the version of the last edit, or zero. l may be nil.
func (l *Lock) GetLatestVersion() Version {
	if l == nil {
		return Version{}
	}
	return MaxVersion(l.RetentionVersion, l.LegalHoldVersion)
}

// mergeLocks gives x and y the higher version of each lock register, if they are the same content.
func mergeLocks(x, y *Content) {
	if x.Lock == y.Lock || x.Version != y.Version {
		return
	}
	merged, other := x.GetLock(), y.GetLock()
	if other.RetentionVersion.After(merged.RetentionVersion) || x.Lock == nil {
		merged.Retention, merged.RetentionVersion = other.Retention, other.RetentionVersion
	}
	if other.LegalHoldVersion.After(merged.LegalHoldVersion) || x.Lock == nil {
		merged.LegalHold, merged.LegalHoldVersion = other.LegalHold, other.LegalHoldVersion
	}
	x.Lock, y.Lock = &merged, &merged
}
