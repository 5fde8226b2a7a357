package release

// Repacking adds repack reasons and settings, batched relocations and the repack I/O class.
const Repacking = LocalParity
