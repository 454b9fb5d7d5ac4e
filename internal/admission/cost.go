package admission

import "time"

// Cost measures elastic work of any kind. Its unit is one byte that crosses the network and reaches a disk.
type Cost int64

// The other costs compare processor times. journal/admission.md has the measurements.
const (
	// recordCost stands for merging one record on all replicas.
	recordCost Cost = 3 << 10
	// maintenanceCommandCost allows for the rows that such a command touches, which its size does not show.
	maintenanceCommandCost = 128 * recordCost
	// processorSecondCost stands for one second of one processor.
	processorSecondCost Cost = 100 << 20
	// smallObjectCost stands for the record and the fragments of the largest body that travels with its offer.
	smallObjectCost Cost = 16 << 10
)

func getProcessorCost(duration time.Duration) Cost {
	return Cost(duration.Seconds() * float64(processorSecondCost))
}

// EstimateCost returns the cost of shipping recordCount records with byteCount bytes of bodies.
func EstimateCost(recordCount, byteCount int64) Cost {
	return Cost(recordCount)*recordCost + Cost(byteCount)
}

// Rate is a Cost per second.
type Rate float64

// Unlimited is the Rate in a cluster without users.
const Unlimited Rate = 1 << 62

func (r Rate) getDuration(cost Cost) time.Duration {
	return time.Duration(float64(cost) / float64(r) * float64(time.Second))
}
