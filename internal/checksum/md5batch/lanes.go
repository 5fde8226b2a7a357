package md5batch

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"fmt"
	"hash"
)

const (
	laneCount = 8
	// maxPassBytes bounds the time for which a digest occupies a lane, and the time in assembly, which the runtime cannot preempt.
	maxPassBytes = 64 << 10

	// crypto/md5 marshals a magic number, four state words, a partial block and the length, in big-endian
	// order. Package hash promises that later releases of Go decode this encoding.
	stateWordsOffset  = 4
	stateLengthOffset = stateWordsOffset + md5.Size + md5.BlockSize
	stateSize         = stateLengthOffset + 8
)

// laneStates holds the state words A to D of each lane.
type laneStates [4][laneCount]uint32

// blockFunction hashes length bytes, a positive multiple of the block size, of each input.
type blockFunction func(state *laneStates, inputs *[laneCount]*byte, length int)

// laneSet hashes whole blocks of up to laneCount jobs at once. crypto/md5 hashes partial blocks, and
// a single job, because it is faster than one lane.
type laneSet struct {
	hashBlocks   blockFunction
	states       laneStates
	inputs       [laneCount]*byte
	encodedState [stateSize]byte
}

// hashPass consumes up to maxPassBytes of each of jobs, which belong to distinct digests.
func (s *laneSet) hashPass(jobs []*Job) {
	if len(jobs) == 1 {
		jobs[0].hashScalar(maxPassBytes)
		return
	}
	active := make([]*Job, 0, laneCount)
	length := maxPassBytes
	for _, job := range jobs {
		job.hashScalar(int(-job.digest.hashedBytes % md5.BlockSize))
		if len(job.remaining) >= md5.BlockSize {
			active = append(active, job)
			length = min(length, len(job.remaining)/md5.BlockSize*md5.BlockSize)
		}
	}
	if len(active) > 0 {
		s.hashVector(active, length)
	}
	for _, job := range jobs {
		if len(job.remaining) < md5.BlockSize {
			job.hashScalar(md5.BlockSize)
		}
	}
}

func (j *Job) hashScalar(maxBytes int) {
	length := min(maxBytes, len(j.remaining))
	j.digest.state.Write(j.remaining[:length])
	j.consumeBytes(length)
}

func (j *Job) consumeBytes(length int) {
	j.remaining = j.remaining[length:]
	j.digest.hashedBytes += uint64(length)
}

// hashVector consumes length bytes of each of jobs, whose digests hold no partial block.
func (s *laneSet) hashVector(jobs []*Job, length int) {
	for lane := range s.inputs {
		s.inputs[lane] = &jobs[lane%len(jobs)].remaining[0] // Free lanes repeat an input.
	}
	for lane, job := range jobs {
		s.loadState(lane, job.digest.state)
	}
	s.hashBlocks(&s.states, &s.inputs, length)
	for lane, job := range jobs {
		job.consumeBytes(length)
		s.storeState(lane, job.digest.state, job.digest.hashedBytes)
	}
}

func (s *laneSet) loadState(lane int, state hash.Hash) {
	encoded, err := state.(encoding.BinaryAppender).AppendBinary(s.encodedState[:0])
	if err != nil || len(encoded) != stateSize {
		panic(fmt.Sprintf("md5batch: digest state has %d bytes, expected %d: %v", len(encoded), stateSize, err))
	}
	for word := range s.states {
		s.states[word][lane] = binary.BigEndian.Uint32(encoded[stateWordsOffset+4*word:])
	}
}

// storeState relies on the magic number that loadState left in s.encodedState.
func (s *laneSet) storeState(lane int, state hash.Hash, hashedBytes uint64) {
	for word := range s.states {
		binary.BigEndian.PutUint32(s.encodedState[stateWordsOffset+4*word:], s.states[word][lane])
	}
	binary.BigEndian.PutUint64(s.encodedState[stateLengthOffset:], hashedBytes)
	if err := state.(encoding.BinaryUnmarshaler).UnmarshalBinary(s.encodedState[:]); err != nil {
		panic(fmt.Sprintf("md5batch: restore the digest state: %v", err))
	}
}
