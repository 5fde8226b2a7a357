// Package undelete tests the restoration of deleted objects and buckets, and the change log that it reads.
package undelete
