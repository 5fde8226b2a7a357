package keyspan

import (
	"bytes"
	"slices"
)

// Index finds the items whose spans overlap a span, in logarithmic time per result. Their spans may overlap each other.
type Index[Item any] struct {
	items []Item
	// nodes is sorted by start key. It is an interval tree, in which the root of each slice is its middle element.
	nodes []indexNode
}

type indexNode struct {
	span      Span
	itemIndex int
	// subtree has the highest end of the node and its descendants.
	subtree Span
}

// NewIndex keeps items, which the caller does not modify afterwards.
func NewIndex[Item any](items []Item, getSpan func(Item) Span) Index[Item] {
	nodes := make([]indexNode, len(items))
	for i, item := range items {
		nodes[i] = indexNode{span: getSpan(item), itemIndex: i}
	}
	slices.SortFunc(nodes, func(a, b indexNode) int { return bytes.Compare(a.span.Start, b.span.Start) })
	if len(nodes) > 0 {
		computeSubtreeEnd(nodes)
	}
	return Index[Item]{items, nodes}
}

func computeSubtreeEnd(nodes []indexNode) []byte {
	root := &nodes[len(nodes)/2]
	root.subtree.End = root.span.End
	for _, children := range [][]indexNode{nodes[:len(nodes)/2], nodes[len(nodes)/2+1:]} {
		if len(children) == 0 {
			continue
		}
		if end := computeSubtreeEnd(children); len(end) == 0 || !root.subtree.EndsAfter(end) {
			root.subtree.End = end
		}
	}
	return root.subtree.End
}

// Find returns a new slice of the items that overlap span, in their original order.
func (x Index[Item]) Find(span Span) []Item {
	itemIndexes := appendOverlapping(nil, x.nodes, span)
	slices.Sort(itemIndexes)
	found := make([]Item, len(itemIndexes))
	for i, itemIndex := range itemIndexes {
		found[i] = x.items[itemIndex]
	}
	return found
}

func appendOverlapping(itemIndexes []int, nodes []indexNode, span Span) []int {
	if len(nodes) == 0 {
		return itemIndexes
	}
	root := &nodes[len(nodes)/2]
	if !root.subtree.EndsAfter(span.Start) {
		return itemIndexes
	}
	itemIndexes = appendOverlapping(itemIndexes, nodes[:len(nodes)/2], span)
	if !span.EndsAfter(root.span.Start) {
		return itemIndexes
	}
	if root.span.EndsAfter(span.Start) {
		itemIndexes = append(itemIndexes, root.itemIndex)
	}
	return appendOverlapping(itemIndexes, nodes[len(nodes)/2+1:], span)
}
