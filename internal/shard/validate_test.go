package shard

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"

	"github.com/tinylib/msgp/msgp"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/topology"
)

// maxPointerDepth bounds the recursion of fillRandomly in object.Delegation, which holds two ACLs that can each point to another.
const maxPointerDepth = 6

// fillRandomly prefers small values, so that commands meet each other's keys and positions. pointerDepth counts the pointers above value.
func fillRandomly(random *rand.Rand, value reflect.Value, pointerDepth int) {
	number := random.Uint64N(4)
	if value.Kind() == reflect.Uint8 {
		number = random.Uint64N(20)
	}
	switch {
	case !value.CanSet():
	case value.Type() == reflect.TypeFor[object.BucketID]():
		value.SetUint(1 | random.Uint64()<<56*(number/3)) // The high bits select a namespace.
	case value.CanUint():
		value.SetUint(number)
	case value.CanInt():
		value.SetInt(int64(number) - 1)
	case value.Kind() == reflect.Bool:
		value.SetBool(number == 0)
	case value.Kind() == reflect.String:
		value.SetString("a/b"[:number])
	case value.Kind() == reflect.Pointer && number > 0 && pointerDepth < maxPointerDepth:
		value.Set(reflect.New(value.Type().Elem()))
		fillRandomly(random, value.Elem(), pointerDepth+1)
	case value.Kind() == reflect.Slice:
		value.Set(reflect.MakeSlice(value.Type(), int(number), int(number)))
		for _, element := range value.Seq2() {
			fillRandomly(random, element, pointerDepth)
		}
	case value.Kind() == reflect.Array && number == 0:
		fillRandomly(random, value.Index(0), pointerDepth)
	case value.Kind() == reflect.Struct:
		for _, field := range value.Fields() {
			fillRandomly(random, field, pointerDepth)
		}
	}
}

func TestEveryValidatedCommandApplies(t *testing.T) {
	refusalCount, appliedKinds := 0, map[commandKind]bool{}
	constructors := slices.DeleteFunc(slices.Clone(commandConstructors[:]), func(constructor func() Command) bool { return constructor == nil })
	for seed := range uint64(20) {
		random, replica := rand.New(rand.NewPCG(seed, 0)), newTestReplica(t, topology.ClusterA)
		replica.ignoresInvariants = true // They depend on commands that agree with the state, such as a stable version that has been shipped.
		for range 2000 {
			command := constructors[max(0, random.IntN(len(constructors)+9)-9)]() // The first is Write, which gets ten shares.
			fillRandomly(random, reflect.ValueOf(command).Elem(), 0)
			data := EncodeCommand(command, make([]byte, random.IntN(4)))
			if ValidateCommand(data, release.MaxClusterVersion) != nil {
				refusalCount++
				continue
			}
			replica.runBatch(data)
			appliedKinds[command.getKind()] = true
		}
	}
	if refusalCount == 0 || len(appliedKinds) != len(constructors) {
		t.Errorf("%d commands were refused and %d kinds applied, expected some and %d", refusalCount, len(appliedKinds), len(constructors))
	}
}

func TestShorterTupleInheritsNothingFromThePreviousCommand(t *testing.T) {
	var decoder commandDecoder
	for _, previous := range []Command{
		&Write{Epoch: 7, Record: makeInlineRecord("body"), UploadID: new(object.UploadID)},
		&Merge{Epoch: 7, Offers: []Offer{{Key: testKey, Record: *makeInlineRecord("body")}}},
	} {
		_, _, err := decoder.decode(EncodeCommand(previous))
		require.NoError(t, err)
		empty := msgp.AppendArrayHeader([]byte{byte(previous.getKind())}, 0)
		actual, _, err := decoder.decode(empty)
		require.NoError(t, err)
		expected, _, err := DecodeCommand(empty)
		require.NoError(t, err)
		if string(EncodeCommand(actual)) != string(EncodeCommand(expected)) {
			t.Errorf("the reused decoder returned %+v, expected %+v", actual, expected)
		}
	}
}

func BenchmarkValidateWrite(b *testing.B) {
	body := make([]byte, 4096)
	record := makeInlineRecord(string(body))
	record.Content.Owner = object.UserID(body[:64])
	data := EncodeCommand(&Write{Operation: OperationPut, Key: testKey, Record: record}, body)
	b.ReportAllocs()
	for b.Loop() {
		if err := ValidateCommand(data, release.MaxClusterVersion); err != nil {
			b.Fatal(err)
		}
	}
}
