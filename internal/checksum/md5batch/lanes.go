package md5batch

import (
	"crypto/md5"
	"encoding"
	"encoding/binary"
	"fmt"
)

const (
	laneCount = 16
	// maxCallBytes bounds the time in assembly, which the runtime cannot preempt.
	maxCallBytes = 64 << 10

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

// laneSet hashes the whole blocks of up to laneCount jobs at once. crypto/md5 hashes partial blocks, and
// the rest of the last job, because it is faster than a single lane.
type laneSet struct {
	hashBlocks  blockFunction
	states      laneStates
	inputs      [laneCount]*byte
	lanes       [laneCount]lane
	activeCount int
}

type lane struct {
	job          *Job // Nil if the lane is free.
	remaining    []byte
	hashedBytes  uint64 // Of the whole digest.
	encodedState [stateSize]byte
}

// hashJobs completes jobs, and starts them in the given order.
func (s *laneSet) hashJobs(jobs []*Job) {
	for len(jobs) > 0 || s.activeCount > 0 {
		for index := range s.lanes {
			if s.lanes[index].job == nil && len(jobs) > 0 {
				s.startJob(index, jobs[0])
				jobs = jobs[1:]
			}
		}
		isLastJob := s.activeCount == 1
		if !isLastJob {
			s.advanceLanes()
		}
		for index := range s.lanes {
			if s.lanes[index].job != nil && (isLastJob || len(s.lanes[index].remaining) < md5.BlockSize) {
				s.finishJob(index)
			}
		}
	}
}

func (s *laneSet) startJob(index int, job *Job) {
	l := &s.lanes[index]
	l.job = job
	l.remaining = job.data
	l.exportState()
	if partialBytes := int(l.hashedBytes % md5.BlockSize); partialBytes > 0 {
		count := min(md5.BlockSize-partialBytes, len(l.remaining))
		job.digest.Write(l.remaining[:count])
		l.remaining = l.remaining[count:]
		l.exportState()
	}
	for word := range s.states {
		s.states[word][index] = binary.BigEndian.Uint32(l.encodedState[stateWordsOffset+4*word:])
	}
	s.activeCount++
}

func (l *lane) exportState() {
	encoded, err := l.job.digest.(encoding.BinaryAppender).AppendBinary(l.encodedState[:0])
	if err != nil || len(encoded) != stateSize {
		panic(fmt.Sprintf("md5batch: digest state has %d bytes, expected %d: %v", len(encoded), stateSize, err))
	}
	l.hashedBytes = binary.BigEndian.Uint64(encoded[stateLengthOffset:])
}

// advanceLanes hashes as many blocks as every active lane has, up to maxCallBytes.
func (s *laneSet) advanceLanes() {
	length := maxCallBytes
	var filler []byte // Free lanes repeat the input of an active one.
	for index := range s.lanes {
		if l := &s.lanes[index]; l.job != nil {
			length = min(length, len(l.remaining)/md5.BlockSize*md5.BlockSize)
			filler = l.remaining
		}
	}
	if length == 0 {
		return
	}
	for index := range s.lanes {
		s.inputs[index] = &filler[0]
		if l := &s.lanes[index]; l.job != nil {
			s.inputs[index] = &l.remaining[0]
			l.remaining = l.remaining[length:]
			l.hashedBytes += uint64(length)
		}
	}
	s.hashBlocks(&s.states, &s.inputs, length)
}

func (s *laneSet) finishJob(index int) {
	l := &s.lanes[index]
	for word := range s.states {
		binary.BigEndian.PutUint32(l.encodedState[stateWordsOffset+4*word:], s.states[word][index])
	}
	binary.BigEndian.PutUint64(l.encodedState[stateLengthOffset:], l.hashedBytes)
	if err := l.job.digest.(encoding.BinaryUnmarshaler).UnmarshalBinary(l.encodedState[:]); err != nil {
		panic(fmt.Sprintf("md5batch: restore the digest state: %v", err))
	}
	l.job.digest.Write(l.remaining)
	close(l.job.done)
	l.job = nil
	s.activeCount--
}
