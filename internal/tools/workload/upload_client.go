package workload

import (
	"context"
	"encoding/xml"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"

	"github.com/epochstore/epochstore/internal/tools/history"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	// recentUploadCount keeps an upload in use for some seconds, and then leaves it as it is.
	recentUploadCount = 16
	maxPartNumber     = 3
)

// uploadClient works on several multipart uploads, one request at a time.
type uploadClient struct {
	exchange
	uploads []*history.Upload
	report  history.Report
}

func (c *uploadClient) sendRequest(cluster topology.Site, random *rand.Rand) (isPrimary bool) {
	clients := c.driver.clients[cluster]
	c.client = clients[random.IntN(len(clients))]
	draw := random.IntN(30)
	if len(c.uploads) == 0 || draw < 3 {
		return c.createUpload().IsPrimary
	}
	upload := c.uploads[len(c.uploads)-1-random.IntN(min(len(c.uploads), recentUploadCount))]
	number := 1 + random.IntN(maxPartNumber)
	switch {
	case draw < 12 || !upload.IsOpen():
		return c.listParts(upload, false).IsPrimary
	case draw < 27:
		return c.uploadPart(upload, number).IsPrimary
	case draw == 27:
		return c.completeUpload(upload, number).IsPrimary
	case draw == 28:
		c.beginRequest(http.MethodDelete, upload.Key, "purge=")
	default:
		c.beginRequest(http.MethodDelete, upload.Key, "uploadId="+upload.ID)
	}
	reply := c.sendPrepared()
	upload.RecordEnd(reply.Outcome, 0)
	return reply.IsPrimary
}

// sendPrepared sends the prepared request. The outcome is NotFound for a missing upload, part or key.
func (c *uploadClient) sendPrepared() history.Operation {
	reply := history.Operation{Kind: history.Put}
	c.decodeResult(&reply, c.client.Do(&c.request, &c.response))
	if c.report.OperationCount++; reply.Outcome != history.Unexpected {
		return reply
	}
	if code := c.response.GetErrorCode(); code == "NoSuchUpload" || code == "InvalidPart" {
		reply.Outcome = history.NotFound
	} else {
		c.report.AddUploadViolation(fmt.Errorf("%s %s?%s: %w", c.request.Method, c.request.Key, c.request.Query, c.response.CheckStatus()))
	}
	return reply
}

func (c *uploadClient) createUpload() history.Operation {
	c.beginRequest(http.MethodPost, fmt.Sprintf("uploads/%d.mp4", len(c.uploads)), "uploads=")
	reply := c.sendPrepared()
	if reply.Outcome == history.Succeeded {
		c.uploads = append(c.uploads, history.NewUpload(c.request.Key, string(c.response.FindElement("UploadId"))))
	}
	return reply
}

func (c *uploadClient) uploadPart(upload *history.Upload, number int) history.Operation {
	value := history.Value(c.driver.lastWrite.Add(1))
	c.beginRequest(http.MethodPut, upload.Key, fmt.Sprintf("partNumber=%d&uploadId=%s", number, upload.ID))
	c.setObjectBody(value)
	reply := c.sendPrepared()
	upload.RecordPart(reply.Outcome, history.Part{Number: number, ETag: formatETag(c.body)}, value)
	return reply
}

// completeUpload completes upload with one part, because only the last may be small.
func (c *uploadClient) completeUpload(upload *history.Upload, number int) history.Operation {
	etag, value := upload.GetAcknowledgedPart(number)
	if etag == "" {
		return c.uploadPart(upload, number)
	}
	c.beginRequest(http.MethodPost, upload.Key, "uploadId="+upload.ID)
	c.setXMLBody(fmt.Sprintf("<CompleteMultipartUpload><Part><PartNumber>%d</PartNumber><ETag>", number), etag, "</ETag></Part></CompleteMultipartUpload>")
	reply := c.sendPrepared()
	upload.RecordEnd(reply.Outcome, value)
	return reply
}

// listParts checks the listing if it is final or comes from a drained primary. Any other may lag.
func (c *uploadClient) listParts(upload *history.Upload, isFinal bool) history.Operation {
	c.beginRequest(http.MethodGet, upload.Key, "uploadId="+upload.ID)
	reply := c.sendPrepared()
	if reply.Outcome.IsAnswer() && (isFinal || (reply.IsPrimary && reply.IsDrained)) {
		var listing struct {
			Parts []history.Part `xml:"Part"`
		}
		err := xml.Unmarshal(c.response.Body, &listing)
		c.report.AddUploadViolation(errors.Join(err, upload.CheckListing(reply.Outcome == history.Succeeded, listing.Parts)))
	}
	return reply
}

func (c *uploadClient) readObject(upload *history.Upload) history.Operation {
	c.beginRequest(http.MethodGet, upload.Key, "")
	reply := c.sendPrepared()
	var value history.Value
	if reply.Outcome == history.Succeeded {
		value = c.driver.bodies.identifyBody(c.response.Body, c.driver.options.GetBodySize)
	}
	if reply.Outcome.IsAnswer() {
		c.report.AddUploadViolation(upload.CheckObject(value))
	}
	return reply
}

// checkFinalState checks every upload and its object on both clusters.
func (c *uploadClient) checkFinalState(ctx context.Context) error {
	for _, upload := range c.uploads {
		err := c.retryInBothClusters(ctx, upload.Key, func(cluster topology.Site) bool {
			reply := c.listParts(upload, true)
			return reply.Outcome.IsAnswer() && reply.Cluster == cluster && c.readObject(upload).Outcome.IsAnswer()
		})
		if err != nil {
			return err
		}
	}
	return nil
}
