package config

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"
)

const (
	maxNodeCount     = 10_000
	maxDrivesPerNode = 1_000
)

var rangePattern = regexp.MustCompile(`\{(\d{1,9})\.{2,3}(\d{1,9})\}`)

// expandRanges returns one value for each combination of the numbers of the ranges in pattern, such as
// {1...12}. The last range varies fastest, and a first number with a leading zero sets the width.
func expandRanges(pattern string, maxCount int) ([]string, error) {
	if strings.ContainsAny(rangePattern.ReplaceAllString(pattern, ""), "{}") {
		return nil, fmt.Errorf("%q has a brace that is not part of a range such as {1...12}", pattern)
	}
	literals := rangePattern.Split(pattern, -1)
	values := literals[:1]
	for i, match := range rangePattern.FindAllStringSubmatch(pattern, -1) {
		first, _ := strconv.Atoi(match[1]) // rangePattern admits only integers
		last, _ := strconv.Atoi(match[2])
		if last < first {
			return nil, fmt.Errorf("%q has the descending range %s", pattern, match[0])
		}
		if len(values)*(last-first+1) > maxCount {
			return nil, fmt.Errorf("%q has more than %d values", pattern, maxCount)
		}
		var longer []string
		for _, prefix := range values {
			for number := first; number <= last; number++ {
				longer = append(longer, fmt.Sprintf("%s%0*d%s", prefix, len(match[1]), number, literals[i+1]))
			}
		}
		values = longer
	}
	return values, nil
}

// expandNodes replaces each table that has ranges by the nodes that it describes.
func expandNodes(tables []Node) ([]Node, error) {
	var nodes []Node
	for i, table := range tables {
		expanded, err := table.expand()
		if err != nil {
			return nil, fmt.Errorf("nodes[%d].%w", i, err)
		}
		nodes = append(nodes, expanded...)
		if len(nodes) > maxNodeCount {
			return nil, fmt.Errorf("the file describes more than %d nodes", maxNodeCount)
		}
	}
	return nodes, nil
}

// expand returns one node for each value of the name. The values of every other key are dealt out
// in order, each to an equal number of consecutive nodes. All nodes get all drives.
func (n Node) expand() ([]Node, error) {
	names, err := expandRanges(n.Name, maxNodeCount)
	if err != nil {
		return nil, fmt.Errorf("name: %w", err)
	}
	if err := validateName("name", names[0]); err != nil {
		return nil, err
	}
	drives, err := expandDrives(n.Drives)
	if err != nil {
		return nil, fmt.Errorf("drives: %w", err)
	}
	nodes := slices.Repeat([]Node{n}, len(names))
	for i := range nodes {
		nodes[i].Drives = slices.Clone(drives)
	}
	for fieldIndex, field := range n.listTextFields() {
		values, err := expandRanges(*field.value, maxNodeCount)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", field.key, err)
		}
		if len(nodes) == 1 && len(values) > 1 {
			return nil, fmt.Errorf("name: %q describes one node, but %s %q has %d values; name needs a range such as {1...4} for several nodes",
				n.Name, field.key, *field.value, len(values))
		}
		if len(nodes)%len(values) != 0 {
			return nil, fmt.Errorf("%s: %q has %d values, which cannot be divided evenly among the %d nodes of name %q",
				field.key, *field.value, len(values), len(nodes), n.Name)
		}
		for i := range nodes {
			*nodes[i].listTextFields()[fieldIndex].value = values[i*len(values)/len(nodes)]
		}
	}
	return nodes, nil
}

func expandDrives(patterns []string) ([]string, error) {
	var drives []string
	for _, pattern := range patterns {
		paths, err := expandRanges(pattern, maxDrivesPerNode)
		if err != nil {
			return nil, err
		}
		drives = append(drives, paths...)
		if len(drives) > maxDrivesPerNode {
			return nil, fmt.Errorf("the node has more than %d drives", maxDrivesPerNode)
		}
	}
	return drives, nil
}

// textField is one key of the cluster file whose value is a string.
type textField struct {
	key   string
	value *string
}

func (n *Node) listTextFields() []textField {
	return []textField{
		{"name", &n.Name}, {"site", &n.Site}, {"rack", &n.Rack}, {"machine", &n.Machine}, {"address", &n.Address},
		{"s3_address", &n.S3Address}, {"admin_address", &n.AdminAddress}, {"index_directory", &n.IndexDirectory},
	}
}
