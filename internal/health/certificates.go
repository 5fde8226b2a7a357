package health

import "time"

// A certificate is reported for maxExpiryNotice before it expires. One with a short lifetime is reported for one part in
// expiryNoticeDivisor of it, which is after the usual time of an automatic renewal.
const (
	maxExpiryNotice     = 14 * 24 * time.Hour
	expiryNoticeDivisor = 6
)

const certificateRemedy = "Replace s3.certificate_file and s3.key_file on these nodes. They load the files within seconds, without a restart."

var (
	certificateInvalid  = defineKind("CERTIFICATE_INVALID", critical, "gateways serve an S3 certificate that has expired or is not valid yet, so their HTTPS clients fail", certificateRemedy)
	certificateExpiring = defineKind("CERTIFICATE_EXPIRING", warning, "gateways serve an S3 certificate that expires soon", certificateRemedy)
)

func (s *Snapshot) addCertificateFindings(findings *findingList) {
	for _, node := range s.listSortedNodes() {
		validity := s.heartbeats[node.Id].GetS3Certificate()
		if validity == nil || !isLiveGateway(node) {
			continue
		}
		start, end := time.UnixMilli(validity.NotBeforeMs).UTC(), time.UnixMilli(validity.NotAfterMs).UTC()
		switch {
		case s.Now.After(end):
			findings.add(certificateInvalid, "%s: expired at %s", node.Name, end.Format(time.RFC3339))
		case s.Now.Before(start.Add(-maxClockOffset)):
			findings.add(certificateInvalid, "%s: valid from %s", node.Name, start.Format(time.RFC3339))
		case end.Sub(s.Now) < min(maxExpiryNotice, end.Sub(start)/expiryNoticeDivisor):
			findings.add(certificateExpiring, "%s: expires at %s", node.Name, end.Format(time.RFC3339))
		}
	}
}
