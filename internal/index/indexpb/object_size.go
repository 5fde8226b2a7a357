package indexpb

// DecodeObjectSize returns the size field of an Object row. It does not allocate.
func DecodeObjectSize(row []byte) (uint64, error) {
	if err := checkRowVersion(row); err != nil {
		return 0, err
	}
	var summary ListEntry
	_, err := summary.decodeSummary(row[1:])
	return summary.Size, err
}
