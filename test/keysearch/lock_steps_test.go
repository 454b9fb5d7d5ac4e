package keysearch

import (
	"fmt"
	"net/http"
	"time"

	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/tools/s3client"
)

const (
	day = 24 * time.Hour
	// expiryInterval is how far the step "expire" advances the deployment's clock. That ends a shortRetention.
	expiryInterval                = 3 * day
	shortRetention, longRetention = day, 1000 * day
)

type lockAction uint8

const (
	lockUpload lockAction = iota
	lockSelfCopy
	lockAddMarker
	lockRemove
	lockSetRetention
	lockSetLegalHold
	lockPurge
	lockExpire // A lifecycle rule removes every noncurrent version that it can.
	lockEnable
)

// lockStep is a request in a history with object lock.
type lockStep struct {
	action lockAction
	// target selects the history's nth upload or self-copy, whether or not the primary shows it. Zero stands for no version ID.
	target             int
	baseSize           int
	mode               object.RetentionMode
	period             time.Duration
	legalHold          object.LegalHold
	bypassesGovernance bool
}

func defineLockSteps() (steps history) {
	addStep := func(s lockStep, format string, arguments ...any) {
		steps = append(steps, &step{name: fmt.Sprintf(format, arguments...), action: actionLockStep, lock: &s})
	}
	addStep(lockStep{action: lockEnable}, "enable-lock")
	addStep(lockStep{action: lockPurge}, "try-purge")
	addStep(lockStep{action: lockExpire}, "expire")
	addStep(lockStep{action: lockAddMarker}, "add-marker")
	addStep(lockStep{action: lockUpload}, "upload")
	addStep(lockStep{action: lockUpload, legalHold: object.LegalHoldOn}, "upload-held")
	addStep(lockStep{action: lockUpload, legalHold: object.LegalHoldOn, baseSize: deferredBodySize}, "upload-deferred-held")
	addStep(lockStep{action: lockUpload, baseSize: chunkedBodySize}, "upload-chunked")
	addStep(lockStep{action: lockUpload, mode: object.RetentionGovernance, period: longRetention}, "upload-governance")
	addStep(lockStep{action: lockUpload, mode: object.RetentionCompliance, period: shortRetention}, "upload-short-compliance")
	addStep(lockStep{action: lockSelfCopy}, "self-copy")
	addStep(lockStep{action: lockSelfCopy, legalHold: object.LegalHoldOn}, "self-copy-held")
	addStep(lockStep{action: lockSetLegalHold, legalHold: object.LegalHoldOn}, "hold")
	for target := 1; target <= 3; target++ {
		addStep(lockStep{action: lockRemove, target: target}, "remove#%d", target)
		addStep(lockStep{action: lockRemove, target: target, bypassesGovernance: true}, "bypass-remove#%d", target)
		addStep(lockStep{action: lockSetLegalHold, target: target, legalHold: object.LegalHoldOn}, "hold#%d", target)
		addStep(lockStep{action: lockSetLegalHold, target: target, legalHold: object.LegalHoldOff}, "release#%d", target)
		addStep(lockStep{action: lockSetRetention, target: target, mode: object.RetentionGovernance, period: longRetention}, "governance#%d", target)
		addStep(lockStep{action: lockSetRetention, target: target, mode: object.RetentionCompliance, period: shortRetention}, "short-compliance#%d", target)
		addStep(lockStep{action: lockSetRetention, target: target, mode: object.RetentionCompliance, period: longRetention, bypassesGovernance: true}, "compliance#%d", target)
		addStep(lockStep{action: lockSetRetention, target: target, bypassesGovernance: true}, "bypass-clear#%d", target)
	}
	return steps
}

// makeLock returns the lock that s states at now.
func (s *lockStep) makeLock(now time.Time) (lock object.Lock) {
	if lock.LegalHold = s.legalHold; s.mode != "" {
		lock.Retention = object.Retention{Mode: s.mode, Until: now.Add(s.period).UnixMilli()}
	}
	return lock
}

// makeRequest returns the S3 request of s, without its version ID. lock is the result of makeLock.
func (s *lockStep) makeRequest(lock object.Lock) *s3client.Request {
	request, until := &s3client.Request{Method: http.MethodPut}, time.UnixMilli(lock.Retention.Until).UTC().Format(time.RFC3339Nano)
	addHeader := func(name, value string) {
		request.Headers = append(request.Headers, s3client.Header{Name: name, Value: value})
	}
	addHeader("x-epochstore-durability", "one-cluster") // The history decides when a change ships.
	if s.bypassesGovernance {
		addHeader("x-amz-bypass-governance-retention", "true")
	}
	switch s.action { //nolint:exhaustive // The others are not requests for the key.
	case lockUpload, lockSelfCopy:
		if s.action == lockSelfCopy {
			addHeader("x-amz-copy-source", bucketName+"/"+keyName)
			addHeader("x-amz-metadata-directive", "REPLACE")
		} else {
			request.Body = make([]byte, s.baseSize+1)
		}
		if s.legalHold != "" {
			addHeader("x-amz-object-lock-legal-hold", string(s.legalHold))
		}
		if s.mode != "" {
			addHeader("x-amz-object-lock-mode", string(s.mode))
			addHeader("x-amz-object-lock-retain-until-date", until)
		}
	case lockAddMarker, lockRemove:
		request.Method = http.MethodDelete
	case lockPurge:
		request.Method, request.Query = http.MethodDelete, "purge="
	case lockSetLegalHold:
		request.Query, request.Body = "legal-hold=", fmt.Appendf(nil, "<LegalHold><Status>%s</Status></LegalHold>", s.legalHold)
	case lockSetRetention:
		if request.Query, request.Body = "retention=", []byte("<Retention/>"); s.mode != "" {
			request.Body = fmt.Appendf(nil, "<Retention><Mode>%s</Mode><RetainUntilDate>%s</RetainUntilDate></Retention>", s.mode, until)
		}
	}
	return request
}
