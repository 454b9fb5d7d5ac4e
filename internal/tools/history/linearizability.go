package history

import (
	"cmp"
	"maps"
	"math"
	"slices"

	"github.com/anishathalye/porcupine"

	"github.com/epochstore/epochstore/internal/object"
)

// The search for one key and epoch stops after this many steps. Counting
// steps, not time, keeps the result reproducible.
const (
	baseStepLimit         = 100_000
	stepLimitPerOperation = 100
)

// modelState is the state of a key on the primary during one epoch. A register
// is known once the epoch has written it, or has read it with no older epoch
// undrained. Until then, writes that drain in may change it at any time.
type modelState struct {
	known     object.Registers
	values    Values
	isDeleted bool // By a write of this epoch.
	// mayBePrivate says that a self-copy may have written PrivateACL instead of the ACL in values. The next read decides.
	mayBePrivate bool
}

func (s modelState) isAbsent() bool {
	return s.known.Has(object.ContentRegister) && s.values[ContentIndex] == 0
}

// applyOperation reports whether operation is possible in s, and returns the state after it.
// mayLoseGrants is the result of mayRestateReplacedGrants.
func (s modelState) applyOperation(operation *Operation, mayLoseGrants bool) (bool, modelState) {
	registers, values := operation.Observed, operation.Values
	switch {
	case operation.Outcome == NotFound:
		registers, values = object.ContentRegister, Values{}
	case operation.Kind.IsWrite():
		return s.applyWrite(operation, mayLoseGrants)
	case s.isAbsent():
		return false, s
	}
	if s.mayBePrivate && registers.Has(object.ACLRegister) {
		if values[ACLIndex] == PrivateACL {
			s.values[ACLIndex] = PrivateACL
		}
		s.mayBePrivate = false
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

func (s modelState) applyWrite(write *Operation, mayLoseGrants bool) (bool, modelState) {
	if write.Kind.IsEdit() && s.isAbsent() {
		// A node can learn later than another that the older epochs have drained.
		return write.Outcome == Unknown || (write.Kind.canEditAbsentKey() && !write.IsDrained && !s.isDeleted), s
	}
	registers, isACLKnown := write.GetWrittenRegisters(), s.known.Has(object.ACLRegister)
	mayStayPrivate := mayLoseGrants && isACLKnown && s.values[ACLIndex] == PrivateACL
	mayFindOtherGrants := !isACLKnown || (s.values[ACLIndex] != PrivateACL && s.values[ACLIndex] != write.Values[ACLIndex])
	mayEndPrivate := mayLoseGrants && (mayFindOtherGrants || (s.mayBePrivate && write.Outcome == Unknown))
	switch {
	case write.hasKeptACL() && mayLoseGrants && s.mayBePrivate:
		if s.values[ACLIndex] != write.Values[ACLIndex] {
			s.values[ACLIndex], s.mayBePrivate = PrivateACL, false
		}
	case write.hasKeptACL() && isACLKnown && s.values[ACLIndex] != write.Values[ACLIndex] && !mayStayPrivate:
		return false, s
	case write.Outcome == Unknown && mayStayPrivate:
		registers, s.known = registers&^object.ACLRegister, s.known&^object.ACLRegister
	case write.Kind.IsSelfCopy() && write.Outcome == Unknown && write.Values[ACLIndex] != 0 && !isACLKnown:
		registers &^= object.ACLRegister // It may have restated grants that a drain then replaces.
	case !write.Kind.IsEdit():
		s.isDeleted = write.Kind.IsDelete()
	}
	if write.Kind.IsBound() && !s.known.Has(object.ContentRegister) && (!write.IsDrained || write.Outcome == Unknown) {
		s.known &^= registers // Content that drains in cancels the edit.
		return true, s
	}
	if registers.Has(object.ACLRegister) {
		s.mayBePrivate = mayEndPrivate
	}
	return true, s.setRegisters(registers, write.Values)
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
	epochs, mayLoseGrants := map[object.Epoch][]porcupine.Operation{}, map[*Operation]bool{}
	for _, operation := range slices.Concat(c.answered, c.unknown) {
		if operation.Kind.IsSelfCopy() {
			mayLoseGrants[operation] = c.mayRestateReplacedGrants(operation)
		}
	}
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
				operation := input.(*Operation)
				return state.(modelState).applyOperation(operation, mayLoseGrants[operation])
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
