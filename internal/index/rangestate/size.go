package rangestate

import (
	"bytes"
	"math/big"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/replication"
)

// maxBisectionSteps is ample: every step moves a bound to an existing key.
const maxBisectionSteps = 64

// FindKeyAtSize returns an object's key, other than the range's first, below which the range has
// about targetBytes, or nil. estimateBytesBelow returns the size of the range below a key.
func FindKeyAtSize(view *replication.View, targetBytes uint64, estimateBytesBelow func(key []byte) (uint64, error)) ([]byte, error) {
	iterator, err := view.NewIterator(makeObjectSpan(GetSpan(view.Descriptor())))
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	copyKey := func() []byte { return bytes.Clone(iterator.Key()[1:]) }
	if !iterator.First() || !iterator.Next() {
		return nil, iterator.Error()
	}
	low := copyKey()
	if !iterator.Last() {
		return nil, iterator.Error()
	}
	high := copyKey()
	for step := 0; step < maxBisectionSteps && bytes.Compare(low, high) < 0; step++ {
		middle := MakeObjectKey(findMidpoint(low, high))
		if !iterator.SeekGE(middle) {
			break
		}
		candidate := copyKey()
		size, err := estimateBytesBelow(candidate)
		if err != nil {
			return nil, err
		}
		if size <= targetBytes {
			low = candidate
		} else if iterator.SeekLT(middle) {
			high = copyKey()
		}
	}
	return low, iterator.Error()
}

// findMidpoint returns a key above low and at most high, treating both as binary fractions.
func findMidpoint(low, high []byte) []byte {
	length := max(len(low), len(high)) + 1
	parse := func(key []byte) *big.Int {
		return new(big.Int).SetBytes(append(bytes.Clone(key), make([]byte, length-len(key))...))
	}
	sum := new(big.Int).Add(parse(low), parse(high))
	if middle := sum.Rsh(sum, 1).FillBytes(make([]byte, length)); bytes.Compare(middle, high) <= 0 {
		return middle
	}
	return indexkey.Successor(low) // high is low followed by zeros.
}
