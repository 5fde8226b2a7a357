// Package clock tests cluster time and modification times under wrong clocks and delayed writes.
package clock
