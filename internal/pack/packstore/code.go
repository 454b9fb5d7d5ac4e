package packstore

import (
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/epochstore/epochstore/internal/pack"
)

const (
	maxFragmentCount = 10
	minParityCount   = 2
	maxParityCount   = 4
	// maxNarrowDataCount is the most data fragments that minParityCount protects.
	maxNarrowDataCount = 4
)

// code is a Reed-Solomon code. A node holds at most one fragment of a pack, and a failure domain
// fewer than parityCount. So a pack survives any two nodes, and any domain plus one disk.
type code struct{ dataCount, parityCount int }

// replicationCode is the narrowest code: three copies.
var replicationCode = code{1, minParityCount}

func getCode(layout *pack.Layout) code { return code{int(layout.DataCount), layout.GetParityCount()} }

func (c code) String() string { return fmt.Sprintf("%d + %d", c.dataCount, c.parityCount) }

func (c code) getFragmentCount() int { return c.dataCount + c.parityCount }

// getDomainLimit returns the most fragments that one failure domain may hold.
func (c code) getDomainLimit() int { return c.parityCount - 1 }

// isCheaperThan reports whether c stores fewer bytes than other.
func (c code) isCheaperThan(other code) bool {
	return c.parityCount*other.dataCount < other.parityCount*c.dataCount
}

// chooseCode returns the cheapest code of at most maxDataCount data fragments that fits on
// candidates. If none fits, it returns replicationCode and false.
func chooseCode(candidates []candidate, maxDataCount int) (best code, found bool) {
	domainSizes := map[string]int{}
	for _, c := range candidates {
		domainSizes[c.domain]++
	}
	best = replicationCode
	for parityCount := minParityCount; parityCount <= maxParityCount; parityCount++ {
		option, capacity := code{parityCount: parityCount}, 0
		for _, size := range domainSizes {
			capacity += min(size, option.getDomainLimit())
		}
		option.dataCount = min(maxDataCount, min(capacity, maxFragmentCount)-parityCount)
		if parityCount == minParityCount {
			option.dataCount = min(option.dataCount, maxNarrowDataCount)
		}
		if option.dataCount > 0 && (!found || option.isCheaperThan(best)) {
			best, found = option, true
		}
	}
	return best, found
}

// InferLayout returns the layout, without files, of another encoding of the pack of current, or nil if no
// code has cells of cellSize. A parity cell does not depend on the parity count, so the caller may add fragments.
func InferLayout(current *pack.Layout, encoding uint32, cellSize int64) *pack.Layout {
	for dataCount := int64(1); dataCount <= maxFragmentCount-minParityCount; dataCount++ {
		if (current.Size+dataCount-1)/dataCount == cellSize {
			return &pack.Layout{
				ID: current.ID, Size: current.Size, Encoding: encoding,
				DataCount: uint8(dataCount), CellSize: cellSize, Fragments: make([]pack.Fragment, dataCount+minParityCount),
			}
		}
	}
	return nil
}

// encoders maps a code to its reedsolomon.Encoder, which is safe for concurrent use.
var encoders sync.Map

// getEncoder returns the encoder of c. The library's default matrix is part of the storage format.
func (c code) getEncoder() (reedsolomon.Encoder, error) {
	if encoder, found := encoders.Load(c); found {
		return encoder.(reedsolomon.Encoder), nil
	}
	encoder, err := reedsolomon.New(c.dataCount, c.parityCount, reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, fmt.Errorf("code %s: %w", c, err)
	}
	encoders.Store(c, encoder)
	return encoder, nil
}

// restoreCells computes the cells at indexes, each of which is empty and receives the
// result in its capacity. At least dataCount of the others must be present.
func (c code) restoreCells(cells [][]byte, indexes []int) error {
	encoder, err := c.getEncoder()
	if err != nil {
		return err
	}
	isRequired := make([]bool, len(cells))
	for _, index := range indexes {
		isRequired[index] = true
	}
	return encoder.ReconstructSome(cells, isRequired)
}
