// Package fault names the steps at which a test can crash or pause a node.
package fault

// Point names one step of a protocol, such as "put.before_commit".
type Point string

// Hook is called at every Point. It may block to pause the caller. It is nil in production.
type Hook func(Point)

// Reach reports that the caller, which holds no mutex, has arrived at point.
func (h Hook) Reach(point Point) {
	if h != nil {
		h(point)
	}
}
