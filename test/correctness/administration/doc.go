// Package administration tests the health findings, the guards, and changes of keys, policies and bucket configurations.
package administration
