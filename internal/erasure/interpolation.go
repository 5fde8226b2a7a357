package erasure

// Every code evaluates a polynomial f(x) = Σ f_i·N_i(x) of degree below k, where N_0 = 1 and
// N_{i+1}(x) = N_i(x)^q·x. Reed-Solomon has q = 1. A local-parity code is a linearized Reed-Solomon code
// (Martínez-Peñas and Kschischang, 2019) over GF(q²): the points of a triple have the same norm x^(q+1),
// so f is affine on them, and no other dependency exists. There are q−1 norms, and so as many triples at most.
// In a two-site geometry, both slots of a triple have the same point of a Reed-Solomon code.

const (
	// maxByteSymbolWidth is the widest linearized code that fits GF(2^8), where q is 16.
	maxByteSymbolWidth = 15 * SiteCount
	// firstPointExponent keeps every point of a code over GF(2^16) outside GF(2^8), where computeDivisor is zero.
	firstPointExponent = 5
)

func (g Geometry) isLinearized() bool { return g.HasLocalParity() && g.countSites() == SiteCount }

// symbolBytes returns the size of the elements in which shards are coded.
func (g Geometry) symbolBytes() int {
	if g.isLinearized() && g.Width() > maxByteSymbolWidth {
		return 2
	}
	return 1
}

// frobeniusExponent returns q.
func (g Geometry) frobeniusExponent() uint32 {
	if !g.isLinearized() {
		return 1
	}
	return 1 << (4 * g.symbolBytes())
}

// computePoint returns the point at which slot evaluates the polynomial.
func (g Geometry) computePoint(slot int) element {
	if !g.HasLocalParity() {
		return element(slot)
	}
	if !g.isLinearized() {
		return element(slot / SiteCount)
	}
	exponent := firstPointExponent + slot/SiteCount + int(g.frobeniusExponent()-1)*SlotSite(slot)
	if g.symbolBytes() == 1 {
		exponent *= subfieldStep
	}
	return fieldExp[exponent]
}

// computeDivisor returns the constant by which a code over GF(2^16) divides the value at point. It is the value
// of the polynomial that vanishes, for each triple, at the element of GF(2^8) with the same norm. The division
// moves the coefficients within a triple into GF(2^8), where the kernels need one pass.
func (g Geometry) computeDivisor(point element) element {
	const squareRootExponent = 128 // In GF(2^8).
	value, q := element(1), g.frobeniusExponent()
	for triple := range g.Width() / SiteCount {
		root := fieldExp[(firstPointExponent+triple)*subfieldStep*squareRootExponent%fieldOrder]
		value = multiply(exponentiate(value, q), point) ^ multiply(root, value)
	}
	return value
}

// computeCoefficients returns, by slot, the factors with which the shards in sources add up to the shard
// in slot target. The sources must be independent and determine target. Newton interpolation takes O(k²)
// steps, so decoding needs no matrix inversion and no cache.
func (g Geometry) computeCoefficients(sources SlotSet, target int) (coefficients [MaxWidth]element) {
	count, q := sources.Count(), g.frobeniusExponent()
	slots, points := make([]int, 0, MaxWidth), make([]element, 0, MaxWidth)
	for slot := range sources.All() {
		slots = append(slots, slot)
		points = append(points, g.computePoint(slot))
	}
	points = append(points, g.computePoint(target))

	// Row i holds the values at points of the Newton polynomial that vanishes at the first i of them.
	values := make([]element, count*len(points))
	getRow := func(index int) []element { return values[index*len(points):][:len(points)] }
	for index := range points {
		values[index] = 1
	}
	for degree := range count - 1 {
		row, next := getRow(degree), getRow(degree+1)
		root := multiply(multiply(exponentiate(row[degree], q), points[degree]), invert(row[degree]))
		for index := degree + 1; index < len(points); index++ {
			next[index] = multiply(exponentiate(row[index], q), points[index]) ^ multiply(root, row[index])
		}
	}
	for degree := count - 1; degree >= 0; degree-- {
		row := getRow(degree)
		remainder := row[count]
		for index := degree + 1; index < count; index++ {
			remainder ^= multiply(coefficients[slots[index]], row[index])
		}
		coefficients[slots[degree]] = multiply(remainder, invert(row[degree]))
	}
	if g.symbolBytes() == 2 {
		factor := invert(g.computeDivisor(points[count]))
		for index, slot := range slots {
			coefficients[slot] = multiply(coefficients[slot], multiply(g.computeDivisor(points[index]), factor))
		}
	}
	return coefficients
}

func hasHighByte(coefficient element) bool { return coefficient>>8 != 0 }
