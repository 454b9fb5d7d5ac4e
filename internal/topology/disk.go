package topology

import (
	"fmt"
	"strconv"
	"strings"
)

// diskSerialBits is the width of the random part of a DiskID.
const diskSerialBits = 40

// DiskID identifies a pack disk by its node and a random serial number, as in
// "a3-1f2e3d4c5b". The serial number is drawn when the disk is formatted, so a
// replacement in the same directory has another ID. The zero DiskID is none.
type DiskID uint64

// NewDiskID returns the ID of a disk of node. It uses the low 40 bits of serial.
func NewDiskID(node NodeID, serial uint64) DiskID {
	return DiskID(node)<<diskSerialBits | DiskID(serial&(1<<diskSerialBits-1))
}

// GetNode returns the node that has the disk.
func (d DiskID) GetNode() NodeID { return NodeID(d >> diskSerialBits) }

func (d DiskID) String() string {
	if d == 0 {
		return ""
	}
	return fmt.Sprintf("%s-%010x", d.GetNode(), uint64(d)&(1<<diskSerialBits-1))
}

// ParseDiskID parses the form that String returns.
func ParseDiskID(name string) (DiskID, error) {
	nodeName, serialText, _ := strings.Cut(name, "-")
	node, nodeError := ParseNodeID(nodeName)
	serial, serialError := strconv.ParseUint(serialText, 16, diskSerialBits)
	if nodeError != nil || serialError != nil {
		return 0, fmt.Errorf("disk ID %q is not a node and a serial number, such as a3-1f2e3d4c5b", name)
	}
	return NewDiskID(node, serial), nil
}

// MarshalText implements encoding.TextMarshaler.
func (d DiskID) MarshalText() ([]byte, error) { return []byte(d.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (d *DiskID) UnmarshalText(text []byte) (err error) {
	if len(text) == 0 {
		*d = 0
		return nil
	}
	*d, err = ParseDiskID(string(text))
	return err
}
