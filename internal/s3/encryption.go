package s3

import (
	"net/http"
	"strings"
)

// The cluster encrypts every new object once it has a master key. As in Amazon S3, every bucket therefore has the
// SSE-S3 configuration, which can be neither changed nor removed, and no bucket stores it.

const (
	encryptionHeader    = "X-Amz-Server-Side-Encryption"
	encryptionAlgorithm = "AES256"
)

var encryptionSchema = xmlSchema{
	"ServerSideEncryptionConfiguration":  "Rule",
	"Rule":                               "ApplyServerSideEncryptionByDefault? BucketKeyEnabled? BlockedEncryptionTypes?",
	"ApplyServerSideEncryptionByDefault": "SSEAlgorithm KMSMasterKeyID?",
	"BlockedEncryptionTypes":             "EncryptionType*",
}

// confirmEncryption returns nil if every write that follows is encrypted with algorithm, and errUnknown if S3 has no such algorithm.
func (r *request) confirmEncryption(algorithm string, errUnknown *apiError) error {
	if strings.HasPrefix(algorithm, "aws:") {
		return errNotImplemented.withMessage("The encryption %.64q is not supported; only %s is.", algorithm, encryptionAlgorithm)
	}
	if algorithm != encryptionAlgorithm {
		return errUnknown.withMessage("The encryption is %.64q, expected %s.", algorithm, encryptionAlgorithm)
	}
	return r.checkWithFreshMap(func() error {
		if !r.store.CanEncrypt() {
			return errNotImplemented.withMessage("%s", errNoBucketEncryption.message)
		}
		return nil
	})
}

func (r *request) setEncryptionHeader(isEncrypted bool) {
	if isEncrypted {
		r.setHeader("x-amz-server-side-encryption", encryptionAlgorithm)
	}
}

func (r *request) getBucketEncryption() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if !r.store.CanEncrypt() {
		return errNoBucketEncryption
	}
	document := newXMLDocument("ServerSideEncryptionConfiguration", 0)
	document.open("Rule")
	document.open("ApplyServerSideEncryptionByDefault")
	document.addText("SSEAlgorithm", encryptionAlgorithm)
	document.close("ApplyServerSideEncryptionByDefault")
	document.addBool("BucketKeyEnabled", false)
	document.close("Rule")
	return r.writeXML(http.StatusOK, document)
}

func (r *request) putBucketEncryption() error {
	root, err := r.readXMLTree("ServerSideEncryptionConfiguration", encryptionSchema)
	if err != nil {
		return err
	}
	if err := r.confirmBucket(); err != nil {
		return err
	}
	rule := root.findChild("Rule")
	for _, blocked := range rule.findChild("BlockedEncryptionTypes").listChildren("EncryptionType") {
		if blocked.Text != "SSE-C" {
			return errNotImplemented.withMessage("EncryptionType is %.64q; SSE-C is always blocked.", blocked.Text)
		}
	}
	algorithm := encryptionAlgorithm
	defaults := rule.findChild("ApplyServerSideEncryptionByDefault")
	if defaults != nil {
		algorithm = defaults.getText("SSEAlgorithm")
	}
	if algorithm == encryptionAlgorithm && defaults.getText("KMSMasterKeyID") != "" {
		return errInvalidArgument.withMessage("The encryption %s takes no KMSMasterKeyID.", algorithm)
	}
	if err := r.confirmEncryption(algorithm, errMalformedXML); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK)
}

func (r *request) deleteBucketEncryption() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusNoContent)
}
