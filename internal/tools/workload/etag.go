package workload

import (
	"crypto/md5"
	"fmt"

	"github.com/epochstore/epochstore/internal/tools/history"
)

// ComputeETag returns the ETag, without quotation marks, of the body that upload sent.
func (d *Driver) ComputeETag(upload *history.Operation) string {
	digest := md5.Sum(d.bodies.appendBody(nil, upload.Values[history.ContentIndex], d.GetBodySize(upload)))
	if upload.Kind == history.MultipartPut {
		return fmt.Sprintf("%x-1", md5.Sum(digest[:]))
	}
	return fmt.Sprintf("%x", digest)
}
