package disk

// lowSpaceBytes is about what a log on the same file system can write between two probes.
const lowSpaceBytes = 1 << 30

// lowerFreeSpace subtracts what others have written since the last probe, if the disk is in service and low on space.
// It never raises the free space, because the file system does not show allocated fragments yet.
func (d *Disk) lowerFreeSpace() {
	if status := d.GetStatus(); status.AvailableBytes >= lowSpaceBytes || (status.State != StateHealthy && status.State != StateFull) {
		return
	}
	usage, err := d.fs.GetDiskUsage(d.directory)
	if err != nil || usage.TotalBytes == 0 { // The probe reports a failure.
		return
	}
	reserveBytes, floorBytes := d.options.GetReserveBytes(usage.TotalBytes)
	d.updateHealth(func(h *health) {
		h.availableBytes = min(h.availableBytes, usage.AvailBytes-min(usage.AvailBytes, reserveBytes))
		h.usableBytes = min(h.usableBytes, usage.AvailBytes-min(usage.AvailBytes, floorBytes))
	})
}
