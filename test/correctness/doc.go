// Package correctness tests scripted faults of metadata, clocks and operators on whole clusters in virtual time.
// Each subject has a subpackage, and package fixture has the steps that several subjects share.
package correctness
