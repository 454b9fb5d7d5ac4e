package packstore

// IsFull reports, without any I/O, whether too few nodes appear to have room for a pack.
func (s *Store) IsFull() bool { return s.GetView().isFull(nil) }

// IsNearlyFull is IsFull without the headroom that each disk leaves to uploads.
func (s *Store) IsNearlyFull() bool { return s.GetView().subtractHeadroom(0).isFull(nil) }

// GetAvailableBytes returns the space above the reserves of the cluster's disks, as the nodes last reported it.
func (s *Store) GetAvailableBytes() (byteCount uint64) {
	for _, node := range s.GetView().nodes {
		if !node.isDown && !node.isLeaving {
			byteCount += node.availableBytes
		}
	}
	return byteCount
}
