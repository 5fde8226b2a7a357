package history

import (
	"fmt"
	"slices"
)

// Outage is an interval in which a site was unavailable and the rest of the cluster had to keep P4: every
// read succeeds, and every mutation succeeds or is refused with 503 SlowDown.
type Outage struct {
	// Start and End are in Unix nanoseconds. P4 applies to operations that start in the interval.
	Start, End int64
	// FailedEndpoints lists the endpoints of the unavailable site. Requests sent to them are exempt.
	FailedEndpoints []string
	// RequiresWrites requires that a live endpoint acknowledges a PUT within the interval.
	RequiresWrites bool
}

func checkOutage(report *Report, outage Outage, histories []History) {
	readCount, putCount := 0, 0
	for _, history := range histories {
		exempt := map[uint16]bool{}
		for index, endpoint := range history.Header.Endpoints {
			exempt[uint16(index)] = slices.Contains(outage.FailedEndpoints, endpoint)
		}
		for index := range history.Operations {
			operation := &history.Operations[index]
			if operation.Start < outage.Start || operation.Start >= outage.End || exempt[operation.Endpoint] || operation.Abandoned {
				continue
			}
			report.OutageOperationCount++
			if !operation.Kind.IsMutation() {
				readCount++
				if !operation.Outcome.IsSuccess() {
					report.addOperationViolation(OutageRead, operation.Key, "the read failed on a live endpoint", operation)
				}
			} else if operation.Outcome != OK && operation.Outcome != Refused {
				report.addOperationViolation(OutageWrite, operation.Key, "the mutation failed on a live endpoint", operation)
			} else if operation.Kind == Put && operation.Outcome == OK && operation.End <= outage.End {
				putCount++
			}
		}
	}
	if putCount == 0 && outage.RequiresWrites {
		report.addViolation(OutageNoWrites, "", func() (string, []string) {
			return fmt.Sprintf("no live endpoint acknowledged a PUT within [%d, %d)", outage.Start, outage.End), nil
		})
	}
	if readCount == 0 {
		report.addViolation(OutageNoReads, "", func() (string, []string) {
			return fmt.Sprintf("no read started on a live endpoint in [%d, %d), so the history does not show that reads continued", outage.Start, outage.End), nil
		})
	}
}
