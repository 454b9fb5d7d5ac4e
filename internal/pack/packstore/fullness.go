package packstore

// IsFull reports, without any I/O, whether too few nodes appear to have room for a pack.
func (s *Store) IsFull() bool { return s.GetView().isFull(nil) }

// IsNearlyFull is IsFull without the headroom that each disk leaves to uploads.
func (s *Store) IsNearlyFull() bool { return s.GetView().subtractHeadroom(0).isFull(nil) }
