package index

import "sync"

// sequenceWindow assigns a writer's sequence numbers and tracks its watermark.
type sequenceWindow struct {
	mutex     sync.Mutex
	watermark uint64 // The lowest sequence that is not released.
	released  []bool // For the sequences from watermark on.
}

func (w *sequenceWindow) acquire() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.released = append(w.released, false)
	return w.watermark + uint64(len(w.released)) - 1
}

func (w *sequenceWindow) release(sequence uint64) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	w.released[sequence-w.watermark] = true
	for len(w.released) > 0 && w.released[0] {
		w.released = w.released[1:]
		w.watermark++
	}
}

func (w *sequenceWindow) getWatermark() uint64 {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	return w.watermark
}
