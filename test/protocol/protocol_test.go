package protocol

import (
	"testing"

	"github.com/epochstore/epochstore/internal/testutil/testcluster"
	"github.com/epochstore/epochstore/internal/tools/devcluster"
)

// TestProtocol runs the checks that inject no fault. They share one deployment,
// and each has its own bucket.
func TestProtocol(t *testing.T) {
	cluster := testcluster.Start(t, devcluster.Options{ManualFailover: true})
	for _, check := range []struct {
		name string
		run  func(client)
	}{
		{"Sizes", checkSizes},
		{"StoredHeaders", checkStoredHeaders},
		{"ConditionalReads", checkConditionalReads},
		{"ConditionalWrites", checkConditionalWrites},
		{"Copy", checkCopy},
		{"RouteHints", checkRouteHints},
		{"SelfCopy", checkSelfCopy},
		{"SelfCopyAcceptsEchoedHeaders", checkSelfCopyAcceptsEchoedHeaders},
		{"PlusInCopySourceIsASpace", checkPlusInCopySourceIsASpace},
		{"Tagging", checkTagging},
		{"DeleteObjects", checkDeleteObjects},
		{"Purge", checkPurge},
		{"PurgePermissions", checkPurgePermissions},
		{"OperatorPurge", checkOperatorPurge},
		{"Versions", checkVersions},
		{"SuspendedVersioning", checkSuspendedVersioning},
		{"VersionMetadata", checkVersionMetadata},
		{"VersionListing", checkVersionListing},
		{"UnusualKeys", checkUnusualKeys},
		{"Listing", checkListing},
		{"Multipart", checkMultipart},
		{"MultipartChecksums", checkMultipartChecksums},
		{"Checksums", checkChecksums},
		{"BadBodies", checkBadBodies},
		{"HalfClosedWrite", checkHalfClosedWrite},
		{"Limits", checkLimits},
		{"ExpectContinue", checkExpectContinue},
		{"MissingLength", checkMissingLength},
		{"NoConditionIsIgnored", checkNoConditionIsIgnored},
		{"ConditionalUploads", checkConditionalUploads},
		{"ACLChangeDuringUpload", checkACLChangeDuringUpload},
		{"NoDigestIsIgnored", checkNoDigestIsIgnored},
		{"HTTPTrailerIsNotIgnored", checkHTTPTrailerIsNotIgnored},
		{"FormConstraints", checkFormConstraints},
		{"ChecksumInQuery", checkChecksumInQuery},
		{"SignedHeaders", checkSignedHeaders},
		{"ResponseDetails", checkResponseDetails},
		{"ErrorDetails", checkErrorDetails},
		{"NeutralHeaders", checkNeutralHeaders},
		{"OtherAPIs", checkOtherAPIs},
		{"BucketTags", checkBucketTags},
		{"ChecksumAtCreation", checkChecksumAtCreation},
		{"OrderOfGrants", checkOrderOfGrants},
		{"PresignedURLs", checkPresignedURLs},
		{"FormUploads", checkFormUploads},
		{"CORS", checkCORS},
		{"VirtualHost", checkVirtualHost},
		{"Buckets", checkBuckets},
		{"DeleteBucketRace", checkDeleteBucketRace},
		{"Permissions", checkPermissions},
		{"Grants", checkGrants},
		{"CopyOntoItselfHidesTags", checkCopyOntoItselfHidesTags},
		{"PolicyDocuments", checkPolicyDocuments},
		{"PolicyActions", checkPolicyActions},
		{"PolicyDenialOfKeys", checkPolicyDenialOfKeys},
		{"PolicyOnTags", checkPolicyOnTags},
		{"PolicyOnUploads", checkPolicyOnUploads},
		{"PolicyVariables", checkPolicyVariables},
		{"HealthCheckMethods", checkHealthCheckMethods},
		{"OnlyOwnerManagesPolicy", checkOnlyOwnerManagesPolicy},
		{"LifecycleCannotBypassDeny", checkLifecycleCannotBypassDeny},
		{"LifecycleCannotBypassDenyOfAbortsOrVersions", checkLifecycleCannotBypassDenyOfAbortsOrVersions},
		{"UploadGrantsNothing", checkUploadGrantsNothing},
		{"TagConditionsIgnoreCase", checkTagConditionsIgnoreCase},
		{"TagInAnotherCaseGrantsNothing", checkTagInAnotherCaseGrantsNothing},
		{"ConditionsNeedReadAccess", checkConditionsNeedReadAccess},
		{"FormExpansionIsBounded", checkFormExpansionIsBounded},
		{"RepeatedAttributesAreWrittenOnce", checkRepeatedAttributesAreWrittenOnce},
		{"RevokedKeyChangesNoSetting", checkRevokedKeyChangesNoSetting},
		{"OwnershipChangeStopsUpload", checkOwnershipChangeStopsUpload},
		{"LaterUserInheritsNothing", checkLaterUserInheritsNothing},
		{"RepeatedCompletionIsVerified", checkRepeatedCompletionIsVerified},
		{"OnlyInitiatorRepeatsCompletion", checkOnlyInitiatorRepeatsCompletion},
		{"PresignedLength", checkPresignedLength},
		{"SourceAddress", checkSourceAddress},
		{"PublicAccessBlock", checkPublicAccessBlock},
		{"ObjectOwnership", checkObjectOwnership},
		{"GranteeOwnsItsUploads", checkGranteeOwnsItsUploads},
		{"OwnershipControlsTransferNoObject", checkOwnershipControlsTransferNoObject},
		{"Lifecycle", checkLifecycle},
		{"PolicyChangeDuringUpload", checkPolicyChangeDuringUpload},
		{"KeyRotation", checkKeyRotation},
	} {
		t.Run(check.name, func(t *testing.T) { check.run(newClient(t, cluster)) })
	}
}
