package history

// AllowLostWrites returns a copy of h that passes Check if any of the writes that overlap [start, end) were lost. Such an
// acknowledged mutation gets an unknown outcome. A read, which may have seen one, is removed unless it was corrupt.
func (h History) AllowLostWrites(start, end int64) History {
	operations := h.Operations
	h.Operations = nil
	for _, operation := range operations {
		switch {
		case operation.End < start || operation.Start >= end || operation.Outcome == Corrupt:
		case !operation.Kind.IsMutation():
			continue
		case operation.Outcome.IsSuccess():
			operation.Outcome = Unknown
		}
		h.Operations = append(h.Operations, operation)
	}
	return h
}
