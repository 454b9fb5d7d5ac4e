package shard

import (
	"bytes"
	"math"

	"github.com/epochstore/epochstore/internal/object"
)

//msgp:ignore UploadUsagePage

// UploadUsagePage holds the number of open uploads of some buckets, and the stored size of their parts.
type UploadUsagePage struct {
	Usages   map[object.BucketID]BucketUsage
	RowCount int    // The rows that were read.
	Next     []byte // The start of the next page, or nil.
}

// ReadUploadUsage measures the open uploads of the buckets that isMeasured selects. from is nil or the Next of the previous
// page. A page ends with the upload at which it has read rowLimit rows. No counter covers uploads, because they are short-lived.
func (s *Shard) ReadUploadUsage(from []byte, rowLimit int, isMeasured func(object.BucketID) bool) (*UploadUsagePage, error) {
	page := &UploadUsagePage{Usages: map[object.BucketID]BucketUsage{}}
	if first := makeRecordKey(object.Key{}.MakeUploadPrefix()); len(from) < len(first) || bytes.Compare(from, first) < 0 {
		from = first
	}
	for {
		var key object.Key
		var record *object.Record
		err := s.ScanRecords(decodeRecordKey(from), func(foundKey object.Key, found *object.Record) bool {
			key, record = foundKey, found
			return false
		})
		if err != nil || key.GetNamespace() != object.NamespaceUploads {
			return page, err
		}
		if page.RowCount >= rowLimit {
			page.Next = from
			return page, nil
		}
		page.RowCount++
		if !isMeasured(key.GetBucketID()) {
			from = makeRecordKey(object.Key{Bucket: key.Bucket + 1})
			continue
		}
		if err := s.addUploadUsage(page, key, record); err != nil {
			return nil, err
		}
		from = append(makeRecordKey(key), 0)
	}
}

// addUploadUsage ignores an upload that has ended, although its parts stay until RemoveParts.
func (s *Shard) addUploadUsage(page *UploadUsagePage, uploadKey object.Key, record *object.Record) error {
	if isOpen, err := s.getView().isListed(uploadKey, record); err != nil || !isOpen {
		return err
	}
	parts, err := s.listParts(uploadKey, 0, math.MaxUint16)
	usage := BucketUsage{Objects: 1}
	for _, uploaded := range parts {
		usage.Bytes += uploaded.Part.Size
	}
	page.Usages[uploadKey.GetBucketID()] = page.Usages[uploadKey.GetBucketID()].Add(usage)
	page.RowCount += len(parts)
	return err
}
