package s3

import (
	"cmp"
	"context"
	"log/slog"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/policy"
	"github.com/tristore/tristore/internal/release"
)

// changeBucketAccess stores what modify makes of the bucket's access settings, unless it returns an error.
func (r *request) changeBucketAccess(status int, description slog.Attr, modify func(*clusterpb.BucketAccess) error) error {
	if err := cmp.Or(r.confirmBucket(), r.checkPolicySupport()); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	var refusal error
	_, err := r.buckets.ModifyBucket(ctx, r.bucket.Id, func(bucket *clusterpb.Bucket) {
		access := cmp.Or(bucket.Access.CloneVT(), new(clusterpb.BucketAccess))
		if refusal = modify(access); refusal == nil {
			access.Version++
			bucket.Access = access
		}
	})
	if refusal != nil {
		return refusal
	}
	if err := r.finishConfiguration(description, err); err != nil {
		return err
	}
	return r.writeEmpty(status)
}

// checkPolicySupport refuses a policy while a gateway could still ignore it.
func (r *request) checkPolicySupport() error {
	if !r.clusterMap.Supports(release.Policies) {
		return errNotImplemented.withMessage("%s needs cluster version %d, and the cluster is at %d.", r.operation.name, release.Policies, r.clusterMap.ClusterVersion())
	}
	return nil
}

func (r *request) getBucketPolicy() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	document := r.bucket.Access.GetPolicy()
	if document == "" {
		return errNoSuchBucketPolicy
	}
	return r.writeDocument(http.StatusOK, "application/json", []byte(document))
}

func (r *request) putBucketPolicy() error {
	return r.readCheckedXML(maxConfigurationBytes, func(body []byte) error {
		document := strings.TrimPrefix(string(body), "\uFEFF")
		if err := r.confirmBucket(); err != nil { // A principal may be a new owner.
			return err
		}
		parsed, err := policy.ParseBucketPolicy(r.bucketName, document)
		if err = cmp.Or(err, parsed.CheckAmbiguity(r.isOwner)); err != nil {
			return errMalformedPolicy.withMessage("The policy is not valid: %v.", err)
		}
		return r.changeBucketAccess(http.StatusNoContent, slog.String("policy", document), func(access *clusterpb.BucketAccess) error {
			if parsed.IsPublic() && access.PublicAccessBlock.GetBlockPublicPolicy() {
				return errAccessDenied.withMessage("The policy allows something to the principal *, and the bucket has BlockPublicPolicy.")
			}
			access.Policy = document
			return nil
		})
	})
}

// isOwner reports whether an access key or a role has the owner name.
func (r *request) isOwner(name string) bool {
	for _, key := range r.clusterMap.AccessKeys {
		if key.Owner == name && !key.Revoked {
			return true
		}
	}
	return false
}

func (r *request) deleteBucketPolicy() error {
	return r.changeBucketAccess(http.StatusNoContent, slog.String("policy", ""), func(access *clusterpb.BucketAccess) error {
		access.Policy = ""
		return nil
	})
}

func (r *request) getBucketPolicyStatus() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	compiled, err := r.getCompiledPolicy(r.bucket)
	if err != nil {
		return err
	}
	document := newXMLDocument("PolicyStatus", 0)
	document.addBool("IsPublic", compiled.IsPublic())
	return r.writeXML(http.StatusOK, document)
}

// blockElementNames is in the order of listBlockFields.
var blockElementNames = []string{"BlockPublicAcls", "IgnorePublicAcls", "BlockPublicPolicy", "RestrictPublicBuckets"}

func listBlockFields(block *clusterpb.PublicAccessBlock) []*bool {
	return []*bool{&block.BlockPublicAcls, &block.IgnorePublicAcls, &block.BlockPublicPolicy, &block.RestrictPublicBuckets}
}

func (r *request) getPublicAccessBlock() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	block := r.bucket.Access.GetPublicAccessBlock()
	if block == nil {
		return errNoSuchPublicAccessBlock
	}
	document := newXMLDocument("PublicAccessBlockConfiguration", 0)
	for index, field := range listBlockFields(block) {
		document.addBool(blockElementNames[index], *field)
	}
	return r.writeXML(http.StatusOK, document)
}

func (r *request) putPublicAccessBlock() error {
	const rootName = "PublicAccessBlockConfiguration"
	root, err := r.readXMLTree(rootName, xmlSchema{rootName: strings.Join(blockElementNames, "? ") + "?"})
	if err != nil {
		return err
	}
	block := new(clusterpb.PublicAccessBlock)
	for index, field := range listBlockFields(block) {
		if element := root.findChild(blockElementNames[index]); element != nil {
			if *field, err = strconv.ParseBool(strings.TrimSpace(element.Text)); err != nil {
				return errMalformedXML.withMessage("%s is %.32q, expected true or false.", element.Name, element.Text)
			}
		}
	}
	return r.storePublicAccessBlock(block, http.StatusOK)
}

func (r *request) deletePublicAccessBlock() error {
	return r.storePublicAccessBlock(nil, http.StatusNoContent)
}

func (r *request) storePublicAccessBlock(block *clusterpb.PublicAccessBlock, status int) error {
	return r.changeBucketAccess(status, slog.String("public_access_block", block.String()), func(access *clusterpb.BucketAccess) error {
		access.PublicAccessBlock = block
		return nil
	})
}

var ownershipValues = []string{"BucketOwnerEnforced", "BucketOwnerPreferred", "ObjectWriter"}

func (r *request) getOwnershipControls() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if r.bucket.Access.GetObjectOwnership() == "" {
		return errNoOwnershipControls
	}
	document := newXMLDocument("OwnershipControls", 0)
	document.open("Rule")
	document.addText("ObjectOwnership", r.bucket.Access.ObjectOwnership)
	document.close("Rule")
	return r.writeXML(http.StatusOK, document)
}

func (r *request) putOwnershipControls() error {
	root, err := r.readXMLTree("OwnershipControls", xmlSchema{"OwnershipControls": "Rule", "Rule": "ObjectOwnership"})
	if err != nil {
		return err
	}
	ownership := root.findChild("Rule").getText("ObjectOwnership")
	if !slices.Contains(ownershipValues, ownership) {
		return errMalformedXML.withMessage("ObjectOwnership is %.64q, expected one of %q.", ownership, ownershipValues)
	}
	return r.storeOwnership(ownership, http.StatusOK)
}

func (r *request) deleteOwnershipControls() error { return r.storeOwnership("", http.StatusNoContent) }

func (r *request) storeOwnership(ownership string, status int) error {
	return r.changeBucketAccess(status, slog.String("object_ownership", ownership), func(access *clusterpb.BucketAccess) error {
		access.ObjectOwnership = ownership
		return nil
	})
}
