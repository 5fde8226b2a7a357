package object

// CountRecords returns the number of locators in the object's row.
func (o *Object) CountRecords() int { return len(o.row.Locators) }
