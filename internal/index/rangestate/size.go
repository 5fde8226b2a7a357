package rangestate

import (
	"bytes"
	"math/big"

	"github.com/tristore/tristore/internal/index/indexkey"
	"github.com/tristore/tristore/internal/replication"
)

// maxBisectionSteps is ample: every step moves a bound to an existing key.
const maxBisectionSteps = 64

// FindKeyAtSize returns a prefix of the key of an object, a history or an upload, above the first of its kind, below which
// the range has about targetBytes, or nil. A shorter prefix may miss that by toleranceBytes. estimateBytesBelow returns the
// size of the range below a key.
func FindKeyAtSize(view View, targetBytes, toleranceBytes uint64, estimateBytesBelow func(key []byte) (uint64, error)) ([]byte, error) {
	keys := GetSpan(view.Descriptor())
	var bestKey []byte
	var bestDistance uint64
	for _, rows := range []keyedRows{
		{makeObjectSpan(keys), MakeObjectKey, func(rowKey []byte) []byte { return bytes.Clone(rowKey[1:]) }},
		{makeHistorySpan(keys), makeHistoryPrefix, parseTerminatedKey},
		{makeUploadSpan(keys), makeUploadsPrefix, parseTerminatedKey},
	} {
		key, err := rows.bisectBySize(view, targetBytes, toleranceBytes, estimateBytesBelow)
		if err != nil {
			return nil, err
		}
		if key == nil {
			continue
		}
		size, err := estimateBytesBelow(key)
		if err != nil {
			return nil, err
		}
		if distance := max(size, targetBytes) - min(size, targetBytes); bestKey == nil || distance < bestDistance {
			bestKey = key
			bestDistance = distance
		}
	}
	return bestKey, nil
}

// keyedRows is a span of one kind of row, and the conversions between its row keys and index keys.
type keyedRows struct {
	span                 replication.Span
	makeRowKey, parseKey func([]byte) []byte
}

func (r keyedRows) bisectBySize(view View, targetBytes, toleranceBytes uint64, estimateBytesBelow func(key []byte) (uint64, error)) ([]byte, error) {
	iterator, err := view.NewIterator(r.span)
	if err != nil {
		return nil, err
	}
	defer iterator.Close()
	copyKey := func() []byte { return r.parseKey(iterator.Key()) }
	if !iterator.First() {
		return nil, iterator.Error()
	}
	firstKey := copyKey()
	if !iterator.SeekGE(r.makeRowKey(indexkey.Successor(firstKey))) {
		return nil, iterator.Error()
	}
	low := copyKey()
	if !iterator.Last() {
		return nil, iterator.Error()
	}
	high := copyKey()
	for step := 0; step < maxBisectionSteps && bytes.Compare(low, high) < 0; step++ {
		middle := r.makeRowKey(findMidpoint(low, high))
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
	if err := iterator.Error(); err != nil {
		return nil, err
	}
	return shortenSplitKey(low, firstKey, toleranceBytes, estimateBytesBelow)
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

// shortenSplitKey returns the shortest prefix of key that is above firstKey, and below which the range has at
// most toleranceBytes less than below key. A boundary outlives the erasure of the object from which it was taken.
func shortenSplitKey(key, firstKey []byte, toleranceBytes uint64, estimateBytesBelow func(key []byte) (uint64, error)) ([]byte, error) {
	targetBytes, err := estimateBytesBelow(key)
	if err != nil {
		return nil, err
	}
	for length := indexkey.BucketIDSize; length < len(key); length++ {
		if bytes.Compare(key[:length], firstKey) <= 0 {
			continue
		}
		byteCount, err := estimateBytesBelow(key[:length])
		if err != nil || byteCount+toleranceBytes >= targetBytes {
			return key[:length], err
		}
	}
	return key, nil
}
