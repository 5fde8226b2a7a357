// Package versions tests versioning, copies, lifecycle rules and Object Lock.
package versions
