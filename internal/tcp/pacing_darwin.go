package tcp

// disablePacing does nothing, because TCP_CONGESTION is an option of Linux.
func disablePacing(uintptr) {}
