package policy

// Action is a right that a request needs. Several actions have one name in a policy document if the scopes of an
// access key grant them differently.
type Action uint8

// actionFlags classify an action.
type actionFlags uint8

const (
	// flagObject means that the resource is an object. Otherwise it is a bucket.
	flagObject actionFlags = 1 << iota
	// flagListing means that the action has the condition key s3:prefix.
	flagListing
	// flagAnonymous means that a bucket policy can grant the action to unsigned requests.
	flagAnonymous
	// flagOwnerOnly means that a bucket policy cannot grant the action to another owner.
	flagOwnerOnly
	// flagAnyPrefix means that a scope with any prefix grants the bucket action. Otherwise only one with the empty prefix does.
	flagAnyPrefix
	// flagPolicy means that a bucket policy cannot deny the action to an unrestricted key of the bucket's owner.
	flagPolicy
)

type actionDefinition struct {
	name  string
	flags actionFlags
	// rights is the set of which a scope needs one to grant the action.
	rights scopeRights
}

// definitions is indexed by Action. The zero Action is never granted.
var definitions = []actionDefinition{{}}

func defineAction(name string, flags actionFlags, rights scopeRights) Action {
	definitions = append(definitions, actionDefinition{"s3:" + name, flags, rights})
	return Action(len(definitions) - 1)
}

// The actions on objects.
var (
	GetObject                  = defineAction("GetObject", flagObject|flagAnonymous, rightRead)
	GetObjectVersion           = defineAction("GetObjectVersion", flagObject|flagAnonymous, rightRead)
	GetObjectAttributes        = defineAction("GetObjectAttributes", flagObject|flagAnonymous, rightRead)
	GetObjectVersionAttributes = defineAction("GetObjectVersionAttributes", flagObject|flagAnonymous, rightRead)
	GetObjectTagging           = defineAction("GetObjectTagging", flagObject|flagAnonymous, rightRead)
	GetObjectVersionTagging    = defineAction("GetObjectVersionTagging", flagObject|flagAnonymous, rightRead)
	GetObjectACL               = defineAction("GetObjectAcl", flagObject, rightRead)
	GetObjectVersionACL        = defineAction("GetObjectVersionAcl", flagObject, rightRead)
	GetObjectRetention         = defineAction("GetObjectRetention", flagObject, rightRead|rightLock)
	GetObjectLegalHold         = defineAction("GetObjectLegalHold", flagObject, rightRead|rightLock)
	PutObject                  = defineAction("PutObject", flagObject, rightPut)
	TagNewObject               = defineAction("PutObjectTagging", flagObject, rightPut)
	PutObjectACL               = defineAction("PutObjectAcl", flagObject, rightPut)
	AbortMultipartUpload       = defineAction("AbortMultipartUpload", flagObject, rightPut)
	ListMultipartUploadParts   = defineAction("ListMultipartUploadParts", flagObject, rightAny)
	DeleteObject               = defineAction("DeleteObject", flagObject, rightWrite)
	DeleteObjectVersion        = defineAction("DeleteObjectVersion", flagObject, rightVersions)
	PutObjectTagging           = defineAction("PutObjectTagging", flagObject, rightWrite)
	DeleteObjectTagging        = defineAction("DeleteObjectTagging", flagObject, rightWrite)
	PutObjectRetention         = defineAction("PutObjectRetention", flagObject, rightLock)
	PutObjectLegalHold         = defineAction("PutObjectLegalHold", flagObject, rightLock)
	BypassGovernanceRetention  = defineAction("BypassGovernanceRetention", flagObject|flagOwnerOnly, rightBypass)

	// A tag can make a rule expire a version, so each change of a version's tags needs both actions of its name.
	PutObjectVersionTagging     = defineAction("PutObjectVersionTagging", flagObject, rightWrite)
	SelectVersionForTagging     = defineAction("PutObjectVersionTagging", flagObject, rightVersions)
	DeleteObjectVersionTagging  = defineAction("DeleteObjectVersionTagging", flagObject, rightWrite)
	SelectVersionForTagDeletion = defineAction("DeleteObjectVersionTagging", flagObject, rightVersions)
)

// The actions on buckets.
var (
	ListAllMyBuckets           = defineAction("ListAllMyBuckets", flagOwnerOnly, 0)
	ListBucket                 = defineAction("ListBucket", flagListing|flagAnonymous, rightRead)
	ListBucketVersions         = defineAction("ListBucketVersions", flagListing|flagAnonymous, rightRead)
	ListBucketMultipartUploads = defineAction("ListBucketMultipartUploads", flagListing, rightAny)
	HeadBucket                 = defineAction("ListBucket", flagAnyPrefix|flagAnonymous, rightAny)
	GetBucketLocation          = defineAction("GetBucketLocation", flagAnyPrefix|flagAnonymous, rightAny)
	CreateBucket               = defineAction("CreateBucket", flagOwnerOnly, rightWrite)
	DeleteBucket               = defineAction("DeleteBucket", flagOwnerOnly, rightWrite)

	GetBucketVersioning              = defineAction("GetBucketVersioning", flagAnyPrefix, rightAny)
	PutBucketVersioning              = defineAction("PutBucketVersioning", flagOwnerOnly, 0)
	GetBucketObjectLockConfiguration = defineAction("GetBucketObjectLockConfiguration", flagAnyPrefix, rightAny)
	PutBucketObjectLockConfiguration = defineAction("PutBucketObjectLockConfiguration", flagOwnerOnly, 0)
	GetLifecycleConfiguration        = defineAction("GetLifecycleConfiguration", 0, rightAny)
	PutLifecycleConfiguration        = defineAction("PutLifecycleConfiguration", flagOwnerOnly, 0)
	GetEncryptionConfiguration       = defineAction("GetEncryptionConfiguration", flagAnyPrefix, rightAny)
	PutEncryptionConfiguration       = defineAction("PutEncryptionConfiguration", flagOwnerOnly, rightWrite)
	GetBucketCORS                    = defineAction("GetBucketCORS", 0, rightAny)
	PutBucketCORS                    = defineAction("PutBucketCORS", flagOwnerOnly, rightWrite)
	GetBucketTagging                 = defineAction("GetBucketTagging", 0, rightAny)
	PutBucketTagging                 = defineAction("PutBucketTagging", flagOwnerOnly, rightWrite)
	GetBucketNotification            = defineAction("GetBucketNotification", 0, rightAny)
	PutBucketNotification            = defineAction("PutBucketNotification", flagOwnerOnly, 0)
	ListenBucketNotification         = defineAction("ListenBucketNotification", flagListing, rightRead)
	GetReplicationConfiguration      = defineAction("GetReplicationConfiguration", 0, rightAny)
	PutReplicationConfiguration      = defineAction("PutReplicationConfiguration", flagOwnerOnly, 0)
	GetInventoryConfiguration        = defineAction("GetInventoryConfiguration", 0, rightAny)
	PutInventoryConfiguration        = defineAction("PutInventoryConfiguration", flagOwnerOnly, 0)
	GetBucketACL                     = defineAction("GetBucketAcl", 0, rightAny)
	PutBucketACL                     = defineAction("PutBucketAcl", flagOwnerOnly, rightWrite)

	GetBucketPolicy            = defineAction("GetBucketPolicy", flagOwnerOnly|flagPolicy, 0)
	PutBucketPolicy            = defineAction("PutBucketPolicy", flagOwnerOnly|flagPolicy, 0)
	DeleteBucketPolicy         = defineAction("DeleteBucketPolicy", flagOwnerOnly|flagPolicy, 0)
	GetBucketPolicyStatus      = defineAction("GetBucketPolicyStatus", flagOwnerOnly, 0)
	GetBucketPublicAccessBlock = defineAction("GetBucketPublicAccessBlock", flagOwnerOnly, 0)
	PutBucketPublicAccessBlock = defineAction("PutBucketPublicAccessBlock", flagOwnerOnly, 0)
	GetBucketOwnershipControls = defineAction("GetBucketOwnershipControls", flagOwnerOnly, 0)
	PutBucketOwnershipControls = defineAction("PutBucketOwnershipControls", flagOwnerOnly, 0)
)

// String returns the name of a in a policy document.
func (a Action) String() string { return definitions[a].name }

// IsListing reports whether the key of a request for a is the prefix of a listing.
func (a Action) IsListing() bool { return a.hasFlag(flagListing) }

// IsScopeable reports whether any scope grants a.
func (a Action) IsScopeable() bool { return definitions[a].rights != 0 }

func (a Action) hasFlag(flag actionFlags) bool { return definitions[a].flags&flag != 0 }

// actionSet is a bit set that is indexed by Action.
type actionSet [4]uint64

func selectActions(isSelected func(Action) bool) (set actionSet) {
	for action := Action(1); int(action) < len(definitions); action++ {
		if isSelected(action) {
			set[action/64] |= 1 << (action % 64)
		}
	}
	return set
}

func (s *actionSet) contains(action Action) bool { return s[action/64]>>(action%64)&1 != 0 }
