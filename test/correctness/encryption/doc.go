// Package encryption tests encryption, the rotation and loss of keys, and erasure by key.
package encryption
