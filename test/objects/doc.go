// Package objects tests the life cycle of objects, from the commit order to garbage collection,
// on whole clusters in virtual time.
package objects
