package s3

import (
	"cmp"
	"net/http"
	"slices"
	"strings"

	"github.com/tristore/tristore/internal/policy"
)

// Every bucket and object has the private ACL of the bucket's owner. A request may set that ACL, which changes nothing.

var aclSchema = xmlSchema{
	"AccessControlPolicy": "Owner? AccessControlList", "Owner": "ID? DisplayName?", "AccessControlList": "Grant*",
	"Grant": "Grantee Permission", "Grantee": "ID? DisplayName? URI? EmailAddress?",
}

// getRequestedACL returns the canned ACL of the request in lower case, or "".
func (r *request) getRequestedACL() string {
	return strings.ToLower(cmp.Or(r.formFields["acl"], r.getRequestValue("X-Amz-Acl", "x-amz-acl")))
}

// checkRequestedACL applies the rules for setting an ACL to a request with a canned one. That grants nothing, so it needs no Allow.
func (r *request) checkRequestedACL() error {
	switch acl := r.getRequestedACL(); {
	case acl == "public-read" && r.bucket.GetAccess().GetPublicAccessBlock().GetBlockPublicAcls():
		return errAccessDenied.withMessage("The ACL is public, and the bucket has BlockPublicAcls.")
	case slices.Contains(creations, r.operation.name):
		return r.checkNotDenied(r.bucket, r.key, policy.PutObjectACL)
	case r.operation.action == policy.CreateBucket && acl != "private":
		return r.checkNotDenied(nil, "", policy.PutBucketACL)
	}
	return nil
}

func (r *request) getBucketACL() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	return r.writePrivateACL()
}

func (r *request) getObjectACL() error {
	if err := r.confirmVersion(); err != nil {
		return err
	}
	return r.writePrivateACL()
}

func (r *request) putBucketACL() error { return r.acceptPrivateACL(r.confirmBucket) }

func (r *request) putObjectACL() error { return r.acceptPrivateACL(r.confirmVersion) }

// confirmVersion returns nil if the request's version exists.
func (r *request) confirmVersion() error {
	version, err := r.store.Get(r.ctx, r.address())
	if err != nil {
		return r.describeAbsentVersion(err)
	}
	r.setVersionHeader(&version.Info)
	return nil
}

func (r *request) writePrivateACL() error {
	document := newXMLDocument("AccessControlPolicy", 0)
	document.addOwner("Owner", r.bucket.Owner)
	document.open("AccessControlList")
	document.open("Grant")
	document.open(`Grantee xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance" xsi:type="CanonicalUser"`)
	document.addText("ID", r.bucket.Owner)
	document.addText("DisplayName", r.bucket.Owner)
	document.close("Grantee")
	document.addText("Permission", "FULL_CONTROL")
	document.close("Grant")
	document.close("AccessControlList")
	return r.writeXML(http.StatusOK, document)
}

func (r *request) acceptPrivateACL(confirmResource func() error) error {
	return r.readCheckedXML(maxConfigurationBytes, func(document []byte) error {
		canned := strings.ToLower(r.getHeader("X-Amz-Acl"))
		isPrivate := len(document) == 0 && (canned == "private" || strings.HasPrefix(canned, "bucket-owner-"))
		if canned == "" {
			root, err := parseXMLTree(document, "AccessControlPolicy", aclSchema)
			if err != nil {
				return err
			}
			grants := root.findChild("AccessControlList").listChildren("Grant")
			isPrivate = len(grants) == 1 && grants[0].getText("Permission") == "FULL_CONTROL" && grants[0].findChild("Grantee").getText("ID") == r.bucket.Owner
		}
		if !isPrivate {
			return errNotImplemented.withMessage("The only supported ACL is private. Grant rights with a bucket policy.")
		}
		if err := confirmResource(); err != nil {
			return err
		}
		return r.writeEmpty(http.StatusOK)
	})
}
