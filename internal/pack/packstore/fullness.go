package packstore

// IsFull reports, without any I/O, whether too few nodes appear to have room for a pack.
func (s *Store) IsFull() bool { return s.GetView().isFull(nil) }
