package policy

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strconv"
	"strings"
	"time"
)

// valueType is a set of the families of operators.
type valueType uint8

const (
	typeString valueType = 1 << iota
	typeNumber
	typeDate
	typeBoolean
	typeAddress
)

// Amazon counts a shorter address prefix as public.
const minSpecificIPv4Bits, minSpecificIPv6Bits = 8, 32

type operator struct {
	valueType    valueType
	parseOperand operandParser
	isNegated    bool
}

type operandParser func(text string, hasVariables bool) (operand, error)

// operand is one value that a condition lists.
type operand struct {
	matchesValue func(request *Request, value string) bool
	isSpecific   bool // It is a literal string or a narrow address range.
}

var operators = listOperators()

func listOperators() map[string]operator {
	equals := newStringParser(false, func(p pattern, value string) bool { return string(p) == value })
	equalsIgnoringCase := newStringParser(false, func(p pattern, value string) bool { return strings.EqualFold(string(p), value) })
	like := newStringParser(true, pattern.matchesText)
	all := map[string]operator{
		"StringEquals":              {typeString, equals, false},
		"StringNotEquals":           {typeString, equals, true},
		"StringEqualsIgnoreCase":    {typeString, equalsIgnoringCase, false},
		"StringNotEqualsIgnoreCase": {typeString, equalsIgnoringCase, true},
		"StringLike":                {typeString, like, false},
		"StringNotLike":             {typeString, like, true},
		"Bool":                      {typeBoolean, parseBooleanOperand, false},
		"IpAddress":                 {typeAddress, parseAddressOperand, false},
		"NotIpAddress":              {typeAddress, parseAddressOperand, true},
	}
	for relation, signs := range map[string][]int{
		"Equals": {0}, "NotEquals": {0}, "LessThan": {-1}, "LessThanEquals": {-1, 0}, "GreaterThan": {1}, "GreaterThanEquals": {0, 1},
	} {
		all["Numeric"+relation] = operator{typeNumber, newOrderedParser(parseInteger, signs), relation == "NotEquals"}
		all["Date"+relation] = operator{typeDate, newOrderedParser(parseDate, signs), relation == "NotEquals"}
	}
	return all
}

func newStringParser(hasWildcards bool, matches func(pattern, string) bool) operandParser {
	return func(text string, hasVariables bool) (operand, error) {
		parsed, err := parsePattern(text, patternSyntax{hasWildcards: hasWildcards, hasVariables: hasVariables})
		return operand{
			isSpecific: parsed.isLiteral() && !matches(parsed, anonymousUserID),
			matchesValue: func(request *Request, value string) bool {
				expanded, isDefined := parsed.expandVariables(request)
				return isDefined && matches(expanded, value)
			},
		}, err
	}
}

// newOrderedParser returns a parser of operands that match if cmp.Compare(value, operand) is among signs.
func newOrderedParser(parse func(string) (int64, error), signs []int) operandParser {
	return func(text string, _ bool) (operand, error) {
		bound, err := parse(text)
		return operand{matchesValue: func(_ *Request, value string) bool {
			actual, err := parse(value)
			return err == nil && slices.Contains(signs, cmp.Compare(actual, bound))
		}}, err
	}
}

func parseInteger(text string) (int64, error) {
	value, err := strconv.ParseInt(text, 10, 64)
	if err != nil {
		return 0, fmt.Errorf("%q is not an integer", text)
	}
	return value, nil
}

// parseDate returns Unix seconds.
func parseDate(text string) (int64, error) {
	if seconds, err := strconv.ParseInt(text, 10, 64); err == nil {
		return seconds, nil
	}
	for _, layout := range []string{time.RFC3339, "2006-01-02T15:04Z07:00", time.DateOnly} {
		if date, err := time.Parse(layout, text); err == nil {
			return date.Unix(), nil
		}
	}
	return 0, fmt.Errorf("%q is neither an ISO 8601 date nor Unix seconds", text)
}

func parseBooleanOperand(text string, _ bool) (operand, error) {
	expected := strings.ToLower(text)
	if expected != "true" && expected != "false" {
		return operand{}, fmt.Errorf("%q is neither true nor false", text)
	}
	return operand{matchesValue: func(_ *Request, value string) bool { return value == expected }}, nil
}

func parseAddressOperand(text string, _ bool) (operand, error) {
	network, _ := netip.ParsePrefix(text) // It is invalid after an error.
	if address, err := netip.ParseAddr(text); err == nil {
		network = netip.PrefixFrom(address, address.BitLen())
	}
	if !network.IsValid() || network.Addr().Is4In6() {
		return operand{}, fmt.Errorf("%q is not an IPv4 or IPv6 address or CIDR range", text)
	}
	return operand{
		isSpecific: network.Bits() >= minSpecificIPv6Bits || (network.Addr().Is4() && network.Bits() >= minSpecificIPv4Bits),
		// Only aws:SourceIp has typeAddress.
		matchesValue: func(request *Request, _ string) bool { return network.Contains(request.SourceAddress) },
	}, nil
}
