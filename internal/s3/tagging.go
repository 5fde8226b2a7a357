package s3

import (
	"context"
	"net/http"
	"net/url"
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/object"
	"github.com/tristore/tristore/internal/policy"
)

var taggingSchema = xmlSchema{"Tagging": "TagSet", "TagSet": "Tag*", "Tag": "Key Value"}

// parseTagElements returns the validated tags of the Tag children of parent.
func parseTagElements(parent *xmlElement, maxCount int) ([]*clusterpb.Tag, error) {
	var tags []*clusterpb.Tag
	for _, element := range parent.listChildren("Tag") {
		tags = append(tags, &clusterpb.Tag{Key: element.getText("Key"), Value: element.getText("Value")})
	}
	return tags, normalizeTags(tags, maxCount)
}

// normalizeTags validates tags, and sorts them by key.
func normalizeTags(tags []*clusterpb.Tag, maxCount int) error {
	if len(tags) > maxCount {
		return errInvalidTag.withMessage("There are %d tags; the limit is %d.", len(tags), maxCount)
	}
	slices.SortFunc(tags, func(left, right *clusterpb.Tag) int { return strings.Compare(left.Key, right.Key) })
	for i, tag := range tags {
		switch {
		case tag.Key == "" || !isValidTagText(tag.Key, maxTagKeyLength):
			return errInvalidTag.withMessage("A tag key is %.200q, expected 1 to %d characters other than control characters.", tag.Key, maxTagKeyLength)
		case !isValidTagText(tag.Value, maxTagValueLength):
			return errInvalidTag.withMessage("The value of the tag %q has more than %d characters, or a control character.", tag.Key, maxTagValueLength)
		case i > 0 && tag.Key == tags[i-1].Key:
			return errInvalidTag.withMessage("The tag key %q is repeated.", tag.Key)
		}
	}
	return nil
}

func isValidTagText(text string, maxLength int) bool {
	return utf8.ValidString(text) && utf8.RuneCountInString(text) <= maxLength && !strings.ContainsFunc(text, unicode.IsControl)
}

// parseTaggingHeader returns the tags of x-amz-tagging in header.
func (r *request) parseTaggingHeader(header http.Header) ([]*clusterpb.Tag, error) {
	lines := header["X-Amz-Tagging"]
	if len(lines) == 0 || lines[0] == "" {
		return nil, nil
	}
	parameters, err := url.ParseQuery(lines[0])
	if err != nil {
		return nil, errInvalidArgument.withMessage("x-amz-tagging is %.200q, expected URL query parameters.", lines[0])
	}
	var tags []*clusterpb.Tag
	for key, values := range parameters {
		for _, value := range values {
			tags = append(tags, &clusterpb.Tag{Key: key, Value: value})
		}
	}
	if err := normalizeTags(tags, maxObjectTags); err != nil {
		return nil, err
	}
	return tags, nil
}

// requireTaggingRight authorizes the tags of a new object.
func (r *request) requireTaggingRight(tags []*clusterpb.Tag) error {
	if len(tags) == 0 {
		return nil
	}
	return r.requireAction(policy.TagNewObject, nil)
}

// convertFormTagging returns the value of x-amz-tagging that is equivalent to the tagging field of a form.
func convertFormTagging(field string) (string, error) {
	if field == "" {
		return "", nil
	}
	root, err := parseXMLTree([]byte(field), "Tagging", taggingSchema)
	if err != nil {
		return "", err
	}
	tags, err := parseTagElements(root.findChild("TagSet"), maxObjectTags)
	parameters := url.Values{}
	for _, tag := range tags {
		parameters.Set(tag.Key, tag.Value)
	}
	return parameters.Encode(), err
}

func (r *request) readTags(maxCount int) ([]*clusterpb.Tag, error) {
	root, err := r.readXMLTree("Tagging", taggingSchema)
	if err != nil {
		return nil, err
	}
	return parseTagElements(root.findChild("TagSet"), maxCount)
}

func (d *xmlDocument) addTags(tags []*clusterpb.Tag) {
	for _, tag := range tags {
		d.open("Tag")
		d.addText("Key", tag.Key)
		d.addText("Value", tag.Value)
		d.close("Tag")
	}
}

func (r *request) writeTags(tags []*clusterpb.Tag) error {
	document := newXMLDocument("Tagging", 0)
	document.open("TagSet")
	document.addTags(tags)
	document.close("TagSet")
	return r.writeXML(http.StatusOK, document)
}

func (r *request) getObjectTagging() error {
	version, err := r.store.Get(r.ctx, r.address())
	if err != nil {
		return r.describeAbsentVersion(err)
	}
	r.setVersionHeader(&version.Info)
	return r.writeTags(version.Metadata.Tags)
}

func (r *request) putObjectTagging() error {
	tags, err := r.readTags(maxObjectTags)
	if err != nil {
		return err
	}
	return r.storeObjectTags(tags, policy.SelectVersionForTagging, http.StatusOK)
}

func (r *request) deleteObjectTagging() error {
	return r.storeObjectTags(nil, policy.SelectVersionForTagDeletion, http.StatusNoContent)
}

func (r *request) storeObjectTags(tags []*clusterpb.Tag, versionAction policy.Action, status int) error {
	if r.query.Has("versionId") {
		if err := r.requireAction(versionAction, errVersionOutOfScope); err != nil {
			return err
		}
	}
	address := r.address()
	versionID, err := r.store.SetTags(r.ctx, address, tags)
	if err != nil {
		return translateAbsentVersion(err, address)
	}
	isUnversioned := address.VersionID == "" && versionID == object.NullVersionID && !r.isBucketVersioned()
	if versionID != "" && !isUnversioned {
		r.setHeader("x-amz-version-id", versionID)
	}
	return r.writeEmpty(status)
}

func (r *request) getBucketTagging() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	if len(r.bucket.Tags) == 0 {
		return errNoSuchTagSet
	}
	return r.writeTags(r.bucket.Tags)
}

func (r *request) putBucketTagging() error {
	tags, err := r.readTags(maxBucketTags)
	if err != nil {
		return err
	}
	return r.storeBucketTags(tags)
}

func (r *request) deleteBucketTagging() error { return r.storeBucketTags(nil) }

func (r *request) storeBucketTags(tags []*clusterpb.Tag) error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(r.ctx, controlTimeout)
	defer cancel()
	if _, err := r.buckets.ModifyBucket(ctx, r.bucket.Id, func(bucket *clusterpb.Bucket) { bucket.Tags = tags }); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusNoContent)
}
