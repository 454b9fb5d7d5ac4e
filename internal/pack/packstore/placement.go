package packstore

import "slices"

// placement assigns the fragments of one pack to nodes within the limits of its code.
type placement struct {
	code   code
	spares []candidate // In order of preference.
	// holders lists, for each fragment, the nodes that have it or are receiving it.
	holders [][]candidate
}

func newPlacement(c code, candidates []candidate) *placement {
	return &placement{code: c, spares: candidates, holders: make([][]candidate, c.getFragmentCount())}
}

// assignSpare makes the first permitted spare a holder of the fragment at index. The limits
// hold whichever holder of each fragment is kept in the end.
func (p *placement) assignSpare(index int) (candidate, bool) {
	for spareIndex, spare := range p.spares {
		if p.isPermitted(index, spare) {
			p.spares = slices.Delete(p.spares, spareIndex, spareIndex+1)
			p.holders[index] = append(p.holders[index], spare)
			return spare, true
		}
	}
	return candidate{}, false
}

func (p *placement) isPermitted(index int, spare candidate) bool {
	domainCount := 0
	for otherIndex, holders := range p.holders {
		if slices.ContainsFunc(holders, func(holder candidate) bool { return holder.node == spare.node }) {
			return false
		}
		if otherIndex != index && slices.ContainsFunc(holders, func(holder candidate) bool { return holder.domain == spare.domain }) {
			domainCount++
		}
	}
	return domainCount < p.code.getDomainLimit()
}

func (p *placement) removeHolder(index int, holder candidate) {
	p.holders[index] = slices.DeleteFunc(p.holders[index], func(other candidate) bool { return other == holder })
}
