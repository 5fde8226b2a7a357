package s3

import (
	"log/slog"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"github.com/tristore/tristore/internal/cluster/clusterpb"
	"github.com/tristore/tristore/internal/inventory"
	"github.com/tristore/tristore/internal/policy"
)

const (
	// maxInventoryPrefixBytes leaves room in a key for the names of the bucket, of the inventory and of a file.
	maxInventoryPrefixBytes = 512
	inventoryElementBytes   = 1024
)

var (
	errNoSuchInventory = &apiError{404, "NoSuchConfiguration", "The bucket has no inventory configuration with this ID."}
	inventoryIDPattern = regexp.MustCompile(`^[A-Za-z0-9_.-]{1,64}$`)

	inventoryFormats     = []string{clusterpb.Inventory_CSV: "CSV", clusterpb.Inventory_PARQUET: "Parquet"}
	inventoryVersions    = []string{"Current", "All"}
	inventoryFrequencies = []string{"Daily", "Weekly"}
)

var inventorySchema = xmlSchema{
	"InventoryConfiguration": "Id IsEnabled Filter? Destination Schedule IncludedObjectVersions OptionalFields?",
	"Filter":                 "Prefix?",
	"Destination":            "S3BucketDestination",
	"S3BucketDestination":    "AccountId? Bucket Format Prefix? Encryption?",
	"Encryption":             "SSE-S3? SSE-KMS?",
	"SSE-KMS":                "KeyId?",
	"Schedule":               "Frequency",
	"OptionalFields":         "Field*",
}

func (r *request) putBucketInventory() error {
	root, err := r.readXMLTree("InventoryConfiguration", inventorySchema)
	if err != nil {
		return err
	}
	configuration, err := parseInventory(root)
	if err != nil {
		return err
	}
	if id := r.query.Get("id"); id != configuration.Name {
		return errInvalidArgument.withMessage("The parameter id is %.64q, and the element Id is %q; expected the same.", id, configuration.Name)
	}
	if err := r.confirmBucket(); err != nil {
		return err
	}
	listing := policy.ListBucket
	if configuration.IncludesAllVersions {
		listing = policy.ListBucketVersions
	}
	if err := r.checkJobActions(r.bucket, configuration.GetPrefix(), policy.ListBucket, listing); err != nil {
		return err
	}
	if target := r.clusterMap.FindBucket(configuration.TargetBucket); target != nil { // Configure refuses an absent bucket.
		if err := r.checkJobActions(target, inventory.FormatPrefix(r.bucket, configuration), policy.PutObject); err != nil {
			return err
		}
	}
	if err := r.inventories.Configure(r.ctx, r.bucket, configuration); err != nil {
		return err
	}
	if err := r.finishConfiguration(slog.Any("inventory", configuration), nil); err != nil {
		return err
	}
	return r.writeEmpty(http.StatusOK)
}

// parseChoice returns the index in choices of the text of parent's child name.
func (p *ruleParser) parseChoice(parent *xmlElement, name string, choices []string) int {
	index := slices.Index(choices, strings.TrimSpace(parent.getText(name)))
	if index < 0 {
		p.recordError(errInvalidArgument.withMessage("%s is %.64q, expected one of %q.", name, parent.getText(name), choices))
	}
	return max(index, 0)
}

func parseInventory(root *xmlElement) (*clusterpb.Inventory, error) {
	target := root.findChild("Destination").findChild("S3BucketDestination")
	var parser ruleParser
	configuration := &clusterpb.Inventory{
		Name: root.getText("Id"), TargetPrefix: target.getText("Prefix"), AccountId: target.getText("AccountId"),
		Format:              clusterpb.Inventory_Format(parser.parseChoice(target, "Format", inventoryFormats)),
		IncludesAllVersions: parser.parseChoice(root, "IncludedObjectVersions", inventoryVersions) == 1,
		IsWeekly:            parser.parseChoice(root.findChild("Schedule"), "Frequency", inventoryFrequencies) == 1,
		RequestsEncryption:  target.findChild("Encryption").hasChild("SSE-S3"),
	}
	var err error
	configuration.Enabled, err = strconv.ParseBool(strings.TrimSpace(root.getText("IsEnabled")))
	parser.recordError(newMalformedXMLError(err))
	configuration.TargetBucket, err = parseBucketARN(target.getText("Bucket"))
	parser.recordError(err)
	if filter := root.findChild("Filter"); filter != nil {
		configuration.Prefix = new(filter.getText("Prefix"))
	}
	for _, field := range root.findChild("OptionalFields").listChildren("Field") {
		if supported := inventory.ListOptionalFields(); !slices.Contains(supported, field.Text) {
			parser.recordError(errNotImplemented.withMessage("The optional field %.64q is not supported, expected any of %q.", field.Text, supported))
		} else if !slices.Contains(configuration.OptionalFields, field.Text) {
			configuration.OptionalFields = append(configuration.OptionalFields, field.Text)
		}
	}
	switch {
	case parser.err != nil:
		return nil, parser.err
	case !inventoryIDPattern.MatchString(configuration.Name):
		return nil, errInvalidArgument.withMessage("Id is %.80q, expected 1 to 64 letters, digits, hyphens, underscores and dots.", configuration.Name)
	case len(configuration.TargetPrefix) > maxInventoryPrefixBytes || len(configuration.GetPrefix()) > maxKeyBytes || len(configuration.AccountId) > maxRuleIDLength:
		return nil, errInvalidArgument.withMessage("The limits are %d bytes for the destination's Prefix, %d for the filter's, and %d for AccountId.", maxInventoryPrefixBytes, maxKeyBytes, maxRuleIDLength)
	case target.findChild("Encryption").hasChild("SSE-KMS"):
		return nil, errNotImplemented.withMessage("SSE-KMS is not supported. Inventories are encrypted like every object.")
	}
	return configuration, nil
}

func (r *request) findInventory() (*clusterpb.Inventory, error) {
	if err := r.confirmBucket(); err != nil {
		return nil, err
	}
	position, found := inventory.Find(r.bucket, r.query.Get("id"))
	if !found {
		return nil, errNoSuchInventory
	}
	return r.bucket.Inventories[position], nil
}

func (r *request) deleteBucketInventory() error {
	deleted, err := r.findInventory()
	if err != nil {
		return err
	}
	return r.modifyBucket(http.StatusNoContent, slog.String("deleted_inventory", deleted.Name), func(bucket *clusterpb.Bucket) {
		bucket.Inventories = slices.DeleteFunc(bucket.Inventories, func(other *clusterpb.Inventory) bool { return other.Name == deleted.Name })
	})
}

func (r *request) getBucketInventory() error {
	configuration, err := r.findInventory()
	if err != nil {
		return err
	}
	document := newXMLDocument("InventoryConfiguration", inventoryElementBytes)
	document.addInventory(configuration)
	return r.writeXML(http.StatusOK, document)
}

// listBucketInventories needs no continuation token, because one page holds inventory.MaxConfigurations.
func (r *request) listBucketInventories() error {
	if err := r.confirmBucket(); err != nil {
		return err
	}
	document := newXMLDocument("ListInventoryConfigurationsResult", len(r.bucket.Inventories)*inventoryElementBytes)
	for _, configuration := range r.bucket.Inventories {
		document.open("InventoryConfiguration")
		document.addInventory(configuration)
		document.close("InventoryConfiguration")
	}
	document.addBool("IsTruncated", false)
	return r.writeXML(http.StatusOK, document)
}

func selectChoice(choices []string, isSecond bool) string {
	if isSecond {
		return choices[1]
	}
	return choices[0]
}

func (d *xmlDocument) addInventory(configuration *clusterpb.Inventory) {
	d.addText("Id", configuration.Name)
	d.addBool("IsEnabled", configuration.Enabled)
	if configuration.Prefix != nil {
		d.open("Filter")
		d.addText("Prefix", *configuration.Prefix)
		d.close("Filter")
	}
	d.open("Destination")
	d.open("S3BucketDestination")
	d.addOptionalText("AccountId", configuration.AccountId)
	d.addText("Bucket", bucketARNPrefix+configuration.TargetBucket)
	d.addText("Format", inventoryFormats[configuration.Format])
	d.addOptionalText("Prefix", configuration.TargetPrefix)
	if configuration.RequestsEncryption {
		d.open("Encryption")
		d.addText("SSE-S3", "")
		d.close("Encryption")
	}
	d.close("S3BucketDestination")
	d.close("Destination")
	d.open("Schedule")
	d.addText("Frequency", selectChoice(inventoryFrequencies, configuration.IsWeekly))
	d.close("Schedule")
	d.addText("IncludedObjectVersions", selectChoice(inventoryVersions, configuration.IncludesAllVersions))
	if len(configuration.OptionalFields) > 0 {
		d.open("OptionalFields")
		for _, field := range configuration.OptionalFields {
			d.addText("Field", field)
		}
		d.close("OptionalFields")
	}
}
