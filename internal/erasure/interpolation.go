package erasure

// Logarithm and exponential tables of GF(2^8) with the polynomial 0x11d and the generator 2, the field
// of the reedsolomon kernels. They are constant after initialization.
var fieldLog, fieldExp = buildFieldTables()

const fieldOrder = 255

func buildFieldTables() (logTable [256]uint8, expTable [fieldOrder]byte) {
	element := 1
	for exponent := range fieldOrder {
		expTable[exponent] = byte(element)
		logTable[element] = uint8(exponent)
		if element <<= 1; element > 0xff {
			element ^= 0x11d
		}
	}
	return logTable, expTable
}

// computeCoefficient returns the factor of the shard in slot source when the shard in slot target is
// interpolated from sources: the Lagrange basis polynomial of source, evaluated at target. It takes
// O(k) steps, so decoding needs no matrix inversion and no cache. target must not be in sources.
func computeCoefficient(sources SlotSet, source, target int) byte {
	exponent := 0
	for other := range sources.Without(source).All() {
		exponent += int(fieldLog[target^other]) + fieldOrder - int(fieldLog[source^other])
	}
	return fieldExp[exponent%fieldOrder]
}
