package object

// CountRecords returns the number of locators in the object's row.
func (o *Object) CountRecords() int { return len(o.row.Locators) }

// CountFastDownloads returns the number of downloads that share the fast window.
func (s *Store) CountFastDownloads() int64 { return s.fastDownloadCount.Load() }
