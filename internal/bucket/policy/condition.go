package policy

import (
	"errors"
	"slices"
	"strconv"
	"strings"
)

// condition is one operator applied to one key.
type condition struct {
	key      *conditionKey
	operands []operand
	// testsAbsence compares the operands with whether the key is absent, as the operator Null does.
	testsAbsence   bool
	isNegated      bool
	needsAllValues bool // Otherwise one matching value of the key suffices.
	holdsIfAbsent  bool
	excludesPublic bool // It holds only for fixed users or narrow address ranges.
}

func (p *parser) parseCondition(operatorName, keyName string, value any, actions Action) (c condition, err error) {
	if c.key, err = findConditionKey(keyName, actions); err != nil {
		return c, err
	}
	p.recordActions(c.key.actions & actions)
	p.policy.needsVersion4Actions = p.policy.needsVersion4Actions || c.key.needsVersion4
	selected, err := c.setOperator(operatorName)
	if err != nil {
		return c, err
	}
	texts, err := convertToStrings("the value", value)
	if err != nil {
		return c, err
	}
	c.excludesPublic = c.key.identifiesClient && !c.isNegated && !c.holdsIfAbsent
	for _, text := range texts {
		parsed, err := selected.parseOperand(text, p.hasVariables)
		if err != nil {
			return c, err
		}
		c.operands, c.excludesPublic = append(c.operands, parsed), c.excludesPublic && parsed.isSpecific
	}
	return c, nil
}

// setOperator applies the qualifiers in name to c, and returns the operator that they qualify.
func (c *condition) setOperator(name string) (operator, error) {
	if c.testsAbsence = name == "Null"; c.testsAbsence {
		return operators["Bool"], nil
	}
	name, isForAll := strings.CutPrefix(name, "ForAllValues:")
	name, isForAny := strings.CutPrefix(name, "ForAnyValue:")
	name, isOptional := strings.CutSuffix(name, "IfExists")
	selected, found := operators[name]
	switch {
	case !found || (isForAll && isForAny):
		return selected, errors.New("the operator is not supported")
	case selected.valueType&c.key.valueType == 0:
		return selected, errors.New("the operator does not apply to the type of the key")
	}
	c.isNegated = selected.isNegated
	c.needsAllValues = isForAll || (c.isNegated && !isForAny)
	c.holdsIfAbsent = isOptional || c.needsAllValues
	return selected, nil
}

// holdsFor evaluates the condition in a statement with the given effect.
func (c *condition) holdsFor(request *Request, effect Decision) bool {
	key := c.key
	switch {
	case key.actions&request.Action == 0:
		return c.acceptsValues(request, nil)
	case key.isDeferrable && request.IsPreliminary, key.variesByClient && request.IsFromAnyClient:
		return effect == Allow
	case key.isUnknown != nil && key.isUnknown(request):
		return effect == Deny
	}
	// A tag whose name is in another case can only count against the user.
	if isDeny := effect == Deny; key.listCaseVariants != nil &&
		slices.ContainsFunc(key.listCaseVariants(request), func(value string) bool { return c.acceptsValues(request, []string{value}) == isDeny }) {
		return isDeny
	}
	return c.acceptsValues(request, key.getValues(request))
}

func (c *condition) acceptsValues(request *Request, values []string) bool {
	switch {
	case c.testsAbsence:
		return c.acceptsValue(request, strconv.FormatBool(len(values) == 0))
	case len(values) == 0:
		return c.holdsIfAbsent
	case c.needsAllValues:
		return !slices.ContainsFunc(values, func(value string) bool { return !c.acceptsValue(request, value) })
	}
	return slices.ContainsFunc(values, func(value string) bool { return c.acceptsValue(request, value) })
}

func (c *condition) acceptsValue(request *Request, value string) bool {
	return c.isNegated != slices.ContainsFunc(c.operands, func(o operand) bool { return o.matchesValue(request, value) })
}
