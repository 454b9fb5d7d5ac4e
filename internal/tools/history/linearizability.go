package history

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/epochstore/epochstore/internal/object"
)

// The search for one key and epoch gives up after this many steps. Counting
// steps, not time, keeps the verdict reproducible.
const (
	baseStepLimit         = 100_000
	stepLimitPerOperation = 100
)

// modelState is the state of a key on the primary during one epoch. A register
// is known once the epoch has written it, or has read it with no older epoch
// undrained. Until then, writes that drain in may change it at any time.
type modelState struct {
	known  object.Registers
	values Values
}

func (s modelState) isAbsent() bool {
	return s.known.Has(object.ContentRegister) && s.values[ContentIndex] == 0
}

// applyOperation reports whether operation is possible in s, and returns the state after it.
func (s modelState) applyOperation(operation *Operation) (bool, modelState) {
	registers, values := operation.Observed, operation.Values
	switch {
	case operation.Outcome == NotFound:
		registers, values = object.ContentRegister, Values{}
	case operation.Kind.IsWrite():
		if operation.Kind.IsEdit() && s.isAbsent() {
			return operation.Outcome == Unknown, s
		}
		return true, s.setRegisters(operation.Kind.GetWrittenRegisters(), values)
	case s.isAbsent():
		return false, s
	}
	for index, value := range values {
		if (registers & s.known).Has(1<<index) && s.values[index] != value {
			return false, s
		}
	}
	if operation.IsDrained {
		return true, s.setRegisters(registers, values)
	}
	return true, s
}

func (s modelState) setRegisters(registers object.Registers, values Values) modelState {
	s.known |= registers
	for index, value := range values {
		if registers.Has(1 << index) {
			s.values[index] = value
		}
	}
	return s
}

// checkLinearizability searches, for each epoch, for a sequential order of the
// primary's operations. It compares values only, so it holds even if the server misreports versions.
func (c *keyChecker) checkLinearizability() {
	epochs := map[object.Epoch][]porcupine.Operation{}
	for _, operation := range c.answered {
		if epoch := getClaimedEpoch(operation); epoch != 0 {
			epochs[epoch] = append(epochs[epoch], porcupine.Operation{Input: operation, Call: int64(operation.Start), Return: int64(operation.End)})
		}
	}
	for _, epoch := range slices.Sorted(maps.Keys(epochs)) {
		operations := epochs[epoch]
		lastReturn := slices.MaxFunc(operations, func(x, y porcupine.Operation) int { return cmp.Compare(x.Return, y.Return) }).Return
		for _, write := range c.unknown {
			if write.Outcome == Unknown && int64(write.Start) <= lastReturn {
				operations = append(operations, porcupine.Operation{Input: write, Call: int64(write.Start), Return: math.MaxInt64})
			}
		}
		remainingSteps := baseStepLimit + stepLimitPerOperation*len(operations)
		model := porcupine.Model{
			Init: func() any { return modelState{} },
			Step: func(state, input, _ any) (bool, any) {
				if remainingSteps--; remainingSteps < 0 {
					return false, state
				}
				return state.(modelState).applyOperation(input.(*Operation))
			},
		}
		switch {
		case porcupine.CheckOperations(model, operations):
		case remainingSteps < 0:
			c.report.UndecidedCount++
		default:
			c.addViolation(RuleLinearizability, "the %d operations of epoch %d have no sequential order", len(operations), epoch)
		}
	}
}
