package indexpb

// AllowsFollower reports whether a replica that does not lead can serve reads of kind k.
func (k Read_Kind) AllowsFollower() bool {
	switch k {
	case Read_GET, Read_GET_UPLOAD, Read_LIST_OBJECTS, Read_LIST_UPLOADS, Read_LIST_VERSIONS:
		return true
	default:
		return false
	}
}
