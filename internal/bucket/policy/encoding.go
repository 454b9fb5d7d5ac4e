package policy

import (
	"encoding/json"
	"maps"

	"github.com/epochstore/epochstore/internal/object"
)

// source is the stored form of a Policy.
type source struct {
	Document string `json:"document"`
	Bucket   string `json:"bucket"`
	// Users holds the ID that each principal had when the policy was set, so a later user with the same name gains nothing.
	Users map[string]object.UserID `json:"users,omitempty"`
}

// MarshalJSON implements json.Marshaler.
func (p *Policy) MarshalJSON() ([]byte, error) { return json.Marshal(p.source) }

// UnmarshalJSON implements json.Unmarshaler.
func (p *Policy) UnmarshalJSON(encoded []byte) error {
	*p = Policy{}
	if err := json.Unmarshal(encoded, &p.source); err != nil {
		return err
	}
	return (&parser{policy: p, findUser: func(UserReference) object.UserID { return "" }}).parseDocument()
}

// Equal reports whether two policies of one bucket have the same source. Either may be nil.
func (p *Policy) Equal(other *Policy) bool {
	return p == other || (p.GetDocument() == other.GetDocument() && maps.Equal(p.source.Users, other.source.Users))
}
