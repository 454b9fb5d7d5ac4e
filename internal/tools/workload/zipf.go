package workload

import "math"

// zipfExponent is the skew of the hot set. It is below 1, which rand.Zipf does not support.
const zipfExponent = 0.99

// zipfSampler draws ranks in constant time, by the method of Gray et al.,
// "Quickly Generating Billion-Record Synthetic Databases", which YCSB also uses.
type zipfSampler struct {
	rankCount   float64
	totalWeight float64
	tailScale   float64
}

var twoRankWeight = 1 + math.Pow(2, -zipfExponent)

func newZipfSampler(rankCount int) zipfSampler {
	sampler := zipfSampler{rankCount: float64(rankCount)}
	for rank := 1; rank <= rankCount; rank++ {
		sampler.totalWeight += math.Pow(float64(rank), -zipfExponent)
	}
	sampler.tailScale = (1 - math.Pow(2/sampler.rankCount, 1-zipfExponent)) / (1 - twoRankWeight/sampler.totalWeight)
	return sampler
}

// getRank maps a uniform number in [0, 1) to a zero-based rank.
func (z *zipfSampler) getRank(uniform float64) int {
	switch weight := uniform * z.totalWeight; {
	case weight < 1:
		return 0
	case weight < twoRankWeight:
		return 1
	}
	return int(min(z.rankCount-1, z.rankCount*math.Pow(1-z.tailScale*(1-uniform), 1/(1-zipfExponent))))
}
