// Package object defines versions, records and the merge that makes two
// clusters converge. It does no I/O and reads no clock.
package object

import (
	"cmp"
	"fmt"
	"math"
	"strconv"
	"strings"
)

//go:generate go tool msgp -file . -o codec_gen.go -io=false -tests=false
//msgp:limit arrays:65536
//msgp:vartuple Version

// Epoch numbers a period in which one cluster accepts writes. Cluster a owns
// the odd epochs and cluster b the even ones. Zero precedes every epoch.
type Epoch uint32

// Version orders the writes to one key. The zero Version precedes every write.
type Version struct {
	Epoch    Epoch
	Sequence uint64 // Issued per shard, from 1 in each epoch.
}

// GetEndVersion returns a version at or above every write of the epoch and
// below every write of a later one.
func (e Epoch) GetEndVersion() Version { return Version{Epoch: e, Sequence: math.MaxUint64} }

// Compare orders versions by epoch, then by sequence.
func (v Version) Compare(other Version) int {
	if v.Epoch != other.Epoch {
		return cmp.Compare(v.Epoch, other.Epoch)
	}
	return cmp.Compare(v.Sequence, other.Sequence)
}

// After reports whether v is strictly higher than other.
func (v Version) After(other Version) bool {
	return v.Epoch > other.Epoch || (v.Epoch == other.Epoch && v.Sequence > other.Sequence)
}

// GetPrevious returns the highest version below v, or zero if v is zero.
func (v Version) GetPrevious() Version {
	switch {
	case v.Sequence > 0:
		return Version{Epoch: v.Epoch, Sequence: v.Sequence - 1}
	case v.Epoch > 0:
		return (v.Epoch - 1).GetEndVersion()
	}
	return Version{}
}

// GetLastEndedEpoch returns the highest epoch whose end is at or below v, or zero if there is none.
func (v Version) GetLastEndedEpoch() Epoch {
	if v.Epoch == 0 || v == v.Epoch.GetEndVersion() {
		return v.Epoch
	}
	return v.Epoch - 1
}

// MaxVersion returns the higher of x and y.
func MaxVersion(x, y Version) Version {
	if y.After(x) {
		return y
	}
	return x
}

// MinVersion returns the lower of x and y.
func MinVersion(x, y Version) Version {
	if x.After(y) {
		return y
	}
	return x
}

// Append appends the form "epoch.sequence" to buffer.
func (v Version) Append(buffer []byte) []byte {
	buffer = strconv.AppendUint(buffer, uint64(v.Epoch), 10)
	return strconv.AppendUint(append(buffer, '.'), v.Sequence, 10)
}

func (v Version) String() string { return string(v.Append(nil)) }

// ParseVersion parses the form that String returns.
func ParseVersion(text string) (Version, error) {
	epochText, sequenceText, _ := strings.Cut(text, ".")
	epoch, epochError := strconv.ParseUint(epochText, 10, 32)
	sequence, sequenceError := strconv.ParseUint(sequenceText, 10, 64)
	if epochError != nil || sequenceError != nil {
		return Version{}, fmt.Errorf("version %q does not have the form epoch.sequence", text)
	}
	return Version{Epoch: Epoch(epoch), Sequence: sequence}, nil
}
