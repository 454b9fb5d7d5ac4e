package control

import (
	"encoding/json"
	"fmt"
	"reflect"
	"time"

	"github.com/epochstore/epochstore/internal/release"
)

// FormatVersion identifies the encoding of a Configuration on disk and on the wire.
const FormatVersion = 2

// CheckFormat returns an error unless this release can use c.
func (c *Configuration) CheckFormat() error {
	switch {
	case c.FormatVersion != FormatVersion:
		return fmt.Errorf("the control configuration has format_version %d, expected %d", c.FormatVersion, FormatVersion)
	case c.ClusterVersion > release.MaxClusterVersion:
		return fmt.Errorf("the cluster version is %d, but release %s supports at most %d", c.ClusterVersion, release.GetName(), release.MaxClusterVersion)
	}
	return nil
}

// UnmarshalJSON also reads format 1, which includes the catalog. Otherwise it leaves Catalog alone.
func (c *Configuration) UnmarshalJSON(encoded []byte) error {
	type fields Configuration
	decoded := struct {
		*fields
		Buckets    map[string]Bucket    `json:"buckets"`
		Users      map[string]User      `json:"users"`
		AccessKeys map[string]AccessKey `json:"access_keys"`
	}{fields: (*fields)(c)}
	if err := json.Unmarshal(encoded, &decoded); err != nil || c.FormatVersion != 1 {
		return err
	}
	c.FormatVersion, c.ClusterVersion, c.Catalog = FormatVersion, release.VersionInitial, NewCatalog()
	c.historyStart = c.CatalogRevision
	for _, bucket := range decoded.Buckets {
		c.putRows(new(newBucketRow(bucket)))
	}
	for _, user := range decoded.Users {
		c.putRows(new(newUserRow(user)))
	}
	for _, key := range decoded.AccessKeys {
		c.putRows(new(newAccessKeyRow(key)))
	}
	return nil
}

// hasFirstFormatRows reports whether some row has not changed since its conversion from format 1, which has no revisions.
func (c *Catalog) hasFirstFormatRows() bool {
	oldest, found := c.indexes[indexChanges].Min()
	return found && oldest.Revision == 0
}

// RaiseClusterVersion states that every member supports Version. It cannot be undone.
type RaiseClusterVersion struct {
	Revision uint64
	Version  release.ClusterVersion
}

func (r RaiseClusterVersion) apply(c *Configuration, _ time.Time) error {
	err := c.checkRevision(r.Revision)
	c.ClusterVersion = max(c.ClusterVersion, r.Version)
	return err
}

// GetRaisedVersion returns the Version of a RaiseClusterVersion, and zero for any other command.
func (s *Submission) GetRaisedVersion() release.ClusterVersion {
	var raise RaiseClusterVersion
	if commandTypes[s.Name] == reflect.TypeOf(raise) {
		_ = json.Unmarshal(s.Arguments, &raise) // ValidateSubmission reports malformed arguments.
	}
	return raise.Version
}

// ValidateSubmission returns ErrInvalid unless every replica can apply request and read its result.
func (c *Configuration) ValidateSubmission(request *Submission) error {
	command, err := request.decodeCommand()
	if err != nil {
		return newInvalidError("%v", err)
	}
	if err := c.ClusterVersion.CheckCommand(command); err != nil {
		return newInvalidError("%v", err)
	}
	if raise, ok := command.(*RaiseClusterVersion); ok && raise.Version > release.MaxClusterVersion {
		return newInvalidError("cluster version %d exceeds the leader's maximum of %d", raise.Version, release.MaxClusterVersion)
	}
	return nil
}
