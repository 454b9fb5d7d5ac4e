package history

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/topology"
)

// RuleVersions is the rule of VersionedKey.
const RuleVersions Rule = "a versioned key keeps every version, in order, until it is removed (P1, P2, P4)"

// ErrExpiryUnshipped means that a final read of the standby must be repeated. Lifecycle
// rules keep writing after the clients have stopped, and one has just expired a null version.
var ErrExpiryUnshipped = errors.New("the standby shows a null version that has expired on the primary")

// VersionedKey checks one key of a versioned bucket, to which one client sends one request at a
// time. So the order of the acknowledged writes is known without the server's version numbers.
type VersionedKey struct {
	versions        []*acknowledgedVersion // Oldest first.
	unknownVersions []ObjectVersion        // Without an ID until one is observed.
	unknownValues   possibleValues         // Of the edits that can take effect at any time.
	hasUnknownPurge bool
	// mayLoseNullVersion is set by an expiry or a write of unknown outcome, either of which can take effect at any time.
	mayLoseNullVersion bool
	hasUnknownAddition bool
	// expirableCount is the number of versions through the newest one that a lifecycle rule selects.
	expirableCount int
	// beneathNullMarkerCount is the number of versions that are older than the latest null delete marker.
	beneathNullMarkerCount int
	// nullEpoch is the epoch of the latest acknowledged write that added a null version, or zero.
	nullEpoch object.Epoch
	// firstEpoch is the epoch of the first acknowledged addition, or zero.
	firstEpoch object.Epoch
}

// ObjectVersion is a version as a client sees it.
type ObjectVersion struct {
	ID       string `xml:"VersionId"`
	ETag     string // Empty for a delete marker.
	IsLatest bool
}

type acknowledgedVersion struct {
	ObjectVersion
	// addedIn and removedIn hold the clusters that have acknowledged or shown that change.
	addedIn, removedIn []topology.Site
	mayBeRemoved       bool
	values             possibleValues
	// privateIn holds the clusters that must refuse an anonymous reader, however far they lag.
	privateIn []topology.Site
}

func (k *VersionedKey) findIndex(id string) int {
	return slices.IndexFunc(k.versions, func(version *acknowledgedVersion) bool { return version.ID == id })
}

// GetRecentID returns the ID of an acknowledged version, the newest for age 0, or "" if there is none.
func (k *VersionedKey) GetRecentID(age int) string {
	if len(k.versions) == 0 {
		return ""
	}
	if version := k.versions[len(k.versions)-1-age%len(k.versions)]; !version.isNull() {
		return version.ID
	}
	return NullVersionID
}

// RecordAddition records the reply to a put with acl, or to a delete without a version ID.
func (k *VersionedKey) RecordAddition(reply *Operation, added ObjectVersion, acl Value) {
	if reply.Outcome == Unknown {
		k.unknownVersions = append(k.unknownVersions, ObjectVersion{ETag: added.ETag})
		k.hasUnknownAddition, k.mayLoseNullVersion = true, true
	}
	if reply.Outcome != Succeeded {
		return
	}
	k.firstEpoch = cmp.Or(k.firstEpoch, reply.Epoch)
	if added.ID == "" || added.ID == NullVersionID {
		k.nullEpoch = reply.Epoch
	}
	if added = added.withUniqueID(); added.isNull() {
		k.RecordRemoval(reply, NullVersionID)
	}
	if added.isNullMarker() {
		k.beneathNullMarkerCount = len(k.versions)
		return
	}
	version := &acknowledgedVersion{ObjectVersion: added, addedIn: []topology.Site{reply.Cluster}, values: possibleValues{TagsIndex: {0}, ACLIndex: {acl}}}
	if acl == PrivateACL {
		version.privateIn = []topology.Site{topology.ClusterA, topology.ClusterB}
	}
	k.versions = append(k.versions, version)
}

// RecordExpiringTag records that the latest addition had tag, for which a lifecycle rule adds a delete marker while the version is current.
func (k *VersionedKey) RecordExpiringTag(reply *Operation, tag Value) {
	if reply.Outcome == Unknown || reply.Outcome == Succeeded {
		k.unknownVersions, k.unknownValues[TagsIndex] = append(k.unknownVersions, ObjectVersion{}), append(k.unknownValues[TagsIndex], tag)
		k.expirableCount, k.mayLoseNullVersion = len(k.versions), true
	}
}

// RecordRemoval records the reply to the delete of version id, or to a purge if id is empty.
func (k *VersionedKey) RecordRemoval(reply *Operation, id string) {
	k.hasUnknownPurge = k.hasUnknownPurge || (id == "" && reply.Outcome == Unknown)
	k.mayLoseNullVersion = k.mayLoseNullVersion || (id == NullVersionID && reply.Outcome == Unknown)
	for _, version := range k.versions {
		if isSelected := id == "" || id == version.ID || (id == NullVersionID && version.isNull()); !isSelected || reply.Outcome == Refused {
			continue
		}
		if version.mayBeRemoved = true; reply.Outcome == Succeeded {
			version.removedIn = append(version.removedIn, reply.Cluster)
		}
	}
}

// MayRefuseRemoval reports whether the removal of version id, to which reply answers, may have uncovered a version that an undrained change outdates.
// That needs a write of an earlier epoch. Unless id is that of the null version, whose replacement may be missing, the cluster must have no version above it.
func (k *VersionedKey) MayRefuseRemoval(reply *Operation, id string) bool {
	staysCurrent := func(version *acknowledgedVersion) bool {
		return !version.isNull() && !k.mayLack(version) && slices.Contains(version.addedIn, reply.Cluster)
	}
	hasEarlierWrite := k.hasUnknownAddition || k.firstEpoch < reply.Epoch
	return hasEarlierWrite && (id == NullVersionID || !slices.ContainsFunc(k.versions[k.findIndex(id)+1:], staysCurrent))
}

// CheckListing checks a listing of all versions of the key.
func (k *VersionedKey) CheckListing(reply *Operation, listed []ObjectVersion) error {
	previous := len(k.versions)
	isBeneathExpiry := false
	for position, version := range listed {
		index := k.findIndex(version.withUniqueID().ID)
		if isBeneathExpiry && index >= k.expirableCount {
			return fmt.Errorf("an expiry hides version %s, which no rule selects", version.ID)
		}
		isBeneathExpiry = isBeneathExpiry || (index < 0 && !version.isNull() && !k.hasUnknownAddition)
		if index >= previous || version.IsLatest != (position == 0) {
			return fmt.Errorf("the listing %v is out of order at version %s", listed, version.ID)
		}
		if index >= 0 {
			previous = index
		}
	}
	return k.checkPresence(reply, assignUniqueIDs(listed), k.versions)
}

// CheckRead checks a read of version id, or of the current version if id is empty. shown has at most one element.
func (k *VersionedKey) CheckRead(reply *Operation, id string, shown []ObjectVersion) error {
	covered := k.versions
	switch {
	case id == NullVersionID:
		covered = slices.DeleteFunc(slices.Clone(covered), func(version *acknowledgedVersion) bool { return !version.isNull() })
	case id != "":
		covered = covered[k.findIndex(id):][:1]
	case len(shown) > 0:
		index := k.findIndex(shown[0].withUniqueID().ID)
		if covered = nil; index >= 0 { // The position of an unacknowledged version is unknown.
			covered = k.versions[index:]
		}
	}
	return k.checkPresence(reply, assignUniqueIDs(shown), covered)
}

// checkPresence checks an answer which says that of the covered versions, exactly those in shown exist.
func (k *VersionedKey) checkPresence(reply *Operation, shown []ObjectVersion, covered []*acknowledgedVersion) error {
	for _, version := range shown {
		if !k.identifyVersion(version) {
			return fmt.Errorf("cluster %s shows version %v, which no request wrote", reply.Cluster, version)
		}
	}
	mustReflect := func(clusters []topology.Site) bool {
		return (reply.isCurrent() && len(clusters) > 0) || slices.Contains(clusters, reply.Cluster)
	}
	for _, version := range covered {
		switch isShown := slices.ContainsFunc(shown, func(other ObjectVersion) bool { return other.ID == version.ID }); {
		case isShown && reply.IsFinal && !reply.IsPrimary && k.hasExpiredOnlyIn(reply.Cluster.GetPeer(), version):
			return ErrExpiryUnshipped
		case isShown && mustReflect(version.removedIn):
			return fmt.Errorf("cluster %s shows the removed version %s", reply.Cluster, version.ID)
		case isShown:
			version.addedIn = append(version.addedIn, reply.Cluster)
		case !mustReflect(version.addedIn):
		case !k.mayLack(version):
			return fmt.Errorf("cluster %s lacks the acknowledged version %s", reply.Cluster, version.ID)
		default:
			version.removedIn = append(version.removedIn, reply.Cluster)
		}
	}
	return nil
}

// isCurrent reports whether the reply to a read must reflect every acknowledged write.
func (o *Operation) isCurrent() bool {
	return o.IsFinal || (o.IsPrimary && (o.IsDrained || o.Pull == PullMerged))
}

// mayLack reports whether a request or a lifecycle rule may have removed version.
func (k *VersionedKey) mayLack(version *acknowledgedVersion) bool {
	return version.mayBeRemoved || k.hasUnknownPurge || (k.mayLoseNullVersion && version.isNull())
}

// hasExpiredOnlyIn reports whether version is a null version that a rule selects and no request has removed, and only cluster has lacked it.
func (k *VersionedKey) hasExpiredOnlyIn(cluster topology.Site, version *acknowledgedVersion) bool {
	return version.isNull() && !version.mayBeRemoved && slices.Contains(k.versions[:k.expirableCount], version) &&
		slices.Contains(version.removedIn, cluster) && !slices.Contains(version.removedIn, cluster.GetPeer())
}

// identifyVersion reports whether a request wrote shown. A request of unknown outcome accounts for one version.
func (k *VersionedKey) identifyVersion(shown ObjectVersion) bool {
	if index := k.findIndex(shown.ID); index >= 0 {
		return k.versions[index].ETag == shown.ETag
	}
	for index, candidate := range k.unknownVersions {
		if candidate.ETag == shown.ETag && cmp.Or(candidate.ID, shown.ID) == shown.ID {
			k.unknownVersions[index].ID = shown.ID
			return true
		}
	}
	return false
}

// AddVersionViolation records err, unless it is nil, as a violation of RuleVersions.
func (r *Report) AddVersionViolation(key uint32, err error) {
	if err != nil {
		r.addViolation(RuleVersions, key, "%v", err)
	}
}
