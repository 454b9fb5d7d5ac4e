package s3

import (
	"github.com/epochstore/epochstore/internal/gateway"
	"github.com/epochstore/epochstore/internal/object"
)

// describeRestatedState returns nil unless source is the request's own key.
func (r *request) describeRestatedState(source *copySource) (*gateway.RestatedState, error) {
	if !r.isSameKey(source) {
		return nil, nil
	}
	id, err := parseVersionID(r.bucket, r.key, source.versionID, source.hasVersionID)
	return &gateway.RestatedState{Version: id.Version, Source: id.Source, NamesContent: source.conditions.namesContent()}, err
}

// describeSelfCopy is describeRestatedState for CopyObject. It returns nil for a restoration that states no grant and no tag.
func (r *request) describeSelfCopy(source *copySource, options *copyOptions) (*gateway.RestatedState, error) {
	restated, err := r.describeRestatedState(source)
	isGranting := options.replacesTags || object.Grants(options.metadata.Grants).IsShared(options.metadata.Owner)
	if restated == nil || (!options.replacesHeaders && !isGranting) {
		return nil, err
	}
	restated.NamesCurrentVersion, restated.IsRestoration = options.condition.NamesCurrentVersion(), !options.replacesHeaders
	return restated, err
}

// describeEdit returns nil unless an edit of registers could grant access to content that its user has not seen.
func (r *request) describeEdit(registers object.Registers, conditions readConditions) *gateway.RestatedState {
	maySendReadGrants := r.versionID == object.CurrentVersionID && registers.Has(object.ACLRegister) && r.document != nil
	if conditions.namesContent() || (r.versionID != object.NullVersionID && !maySendReadGrants) {
		return nil
	}
	return &gateway.RestatedState{Version: r.versionID.Version}
}
