package simulation

import (
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/epochstore/epochstore/internal/testutil/require"
	"github.com/epochstore/epochstore/internal/tools/chaos"
	"github.com/epochstore/epochstore/internal/topology"
)

const (
	oneYear = 365 * 24 * time.Hour
	// openBucketPolicy admits unsigned requests. A node with a wrong clock refuses signed ones.
	openBucketPolicy = `{"Statement": {"Effect": "Allow", "Principal": "*", "Action": "s3:*", "Resource": "arn:aws:s3:::simulation/*"}}`
)

func (f bucketFixture) openBucket() {
	f.requireAnswers(topology.ClusterA, http.StatusNoContent, makeRequest(http.MethodPut, "", "policy=", openBucketPolicy))
}

func runClockTest(t *testing.T, test func(bucketFixture)) {
	runBucketTest(t, func(f bucketFixture) {
		f.openBucket()
		test(f)
	})
}

// sendUnsigned returns the status and the Last-Modified of a response, which is zero if it has none.
func (f bucketFixture) sendUnsigned(site topology.Site, method, target, body string, header http.Header) (int, time.Time) {
	transport := &http.Transport{DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return f.dialS3(ctx, address) }}
	request := require.Value(http.NewRequestWithContext(f.t.Context(), method, f.config.GetEndpoints(site)[0]+"/simulation/"+target, strings.NewReader(body)))
	if header != nil {
		request.Header = header
	}
	response, err := transport.RoundTrip(request)
	require.NoError(f.t, err)
	defer response.Body.Close()
	require.Value(io.Copy(io.Discard, response.Body))
	date, _ := http.ParseTime(response.Header.Get("Last-Modified"))
	return response.StatusCode, date
}

// uploadUnsigned returns the Last-Modified of the new object.
func (f bucketFixture) uploadUnsigned(site topology.Site, key, body string) time.Time {
	f.t.Helper()
	if status, _ := f.sendUnsigned(site, http.MethodPut, key, body, nil); status != http.StatusOK {
		f.t.Fatalf("the upload of %q has status %d on cluster %s, expected 200", key, status, site)
	}
	_, date := f.sendUnsigned(site, http.MethodHead, key, "", nil)
	return date
}

func (f bucketFixture) checkDateOffset(description string, date time.Time, expected time.Duration) {
	f.t.Helper()
	const tolerance = 10 * time.Second
	if offset := time.Until(date); (offset - expected).Abs() > tolerance {
		f.t.Errorf("%s is %v from the true time, expected %v", description, offset, expected)
	}
}

// checkUploadOffset uploads a new key, so that no earlier date raises its own.
func (f bucketFixture) checkUploadOffset(site topology.Site, key string, expected time.Duration) {
	f.t.Helper()
	f.checkDateOffset("the date of "+key, f.uploadUnsigned(site, key, "content"), expected)
}

func (f bucketFixture) setSiteClock(site topology.Site, offset time.Duration) {
	runWithClockOffset(f.listMachines(site), offset)
}

func TestOneSiteWithAWrongClockDatesNoWrite(t *testing.T) {
	runClockTest(t, func(f bucketFixture) {
		for _, test := range []struct{ offset, expected time.Duration }{
			{oneYear, 0}, {-oneYear, 0}, {6 * time.Minute, 0}, {-6 * time.Minute, 0}, {30 * time.Second, 30 * time.Second}, {-30 * time.Second, -30 * time.Second},
		} {
			f.setSiteClock(topology.ClusterA, test.offset)
			f.checkUploadOffset(topology.ClusterA, test.offset.String(), test.expected)
		}
	})
}

func TestStandbyWithAWrongClockHoldsCopiesAfterTheDrain(t *testing.T) {
	runVersionTest(t, func(f versionFixture) {
		f.putResource("pack", "", "content")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		f.setSiteClock(topology.ClusterA, oneYear)
		f.deleteVersion(topology.ClusterB, "pack", "")
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		for _, site := range topology.Clusters {
			if count := f.countHeldCopies(site); count != 1 {
				t.Errorf("cluster %s holds %d copies, expected 1", site, count)
			}
		}
	})
}

// Cluster b has most of the voters that answer.
func TestSurvivorWithAWrongClockDatesNeitherItsEpochNorAWrite(t *testing.T) {
	for _, offset := range []time.Duration{oneYear, -oneYear} {
		t.Run(offset.String(), func(t *testing.T) {
			runClockTest(t, func(f bucketFixture) {
				f.setSiteClock(topology.ClusterB, offset)
				f.stopSites(topology.ClusterA)
				require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
				epochs := require.Value(f.admin.GetStatus(f.t.Context())).Epochs
				f.checkDateOffset("the activation of epoch 2", epochs[1].ActivatedAt, 0)
				time.Sleep(expiryTimeout)
				f.checkUploadOffset(topology.ClusterB, "before-restart", 0)
				f.restartSites(topology.ClusterB)
				f.checkUploadOffset(topology.ClusterB, "after-restart", 0)
			})
		})
	}
}

func TestWitnessWithAWrongClockDatesNoWriteAfterARestart(t *testing.T) {
	for _, offset := range []time.Duration{oneYear, -oneYear} {
		t.Run(offset.String(), func(t *testing.T) {
			runClockTest(t, func(f bucketFixture) {
				f.setSiteClock(topology.Witness, offset)
				f.stopSites(topology.ClusterB)
				f.restartSites(topology.ClusterA)
				f.checkUploadOffset(topology.ClusterA, "key", 0)
			})
		})
	}
}

func TestForcedSurvivorExtrapolatesTheLastSample(t *testing.T) {
	runClockTest(t, func(f bucketFixture) {
		f.setSiteClock(topology.ClusterB, oneYear)
		f.forceFailoverPast(func() {})
		f.checkUploadOffset(topology.ClusterB, "key", 0)
	})
}

// Cluster b is lost with an upload. When the true time reaches the reading that its clock had, a stores other bytes.
func TestDateOfAWrittenOffUploadValidatesNoLaterContent(t *testing.T) {
	const offset = time.Hour
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		d := startDeploymentWithSpares(t)
		d.newDriver(drawBodySize)
		f := bucketFixture{d, d.makeWorkloadOptions("", nil).Client}
		f.openBucket()
		require.Value(f.operator.Switchover(t.Context(), topology.ClusterB))
		f.setSiteClock(topology.ClusterB, offset)
		f.cutRoutes(isBetweenClusters)
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		clockReading := time.Now().Add(offset)
		lostDate := f.uploadUnsigned(topology.ClusterB, "photo", "lost")
		f.stopSites(topology.ClusterB)
		require.Value(f.operator.Failover(t.Context(), topology.ClusterA))
		f.rebuildStoppedStandby()
		runWithClockOffset(f.machines, time.Until(clockReading)-expiryTimeout) // It replaces a wait of an hour.
		f.uploadUnsigned(topology.ClusterA, "photo", "other")
		header := http.Header{"Range": {"bytes=2-"}, "If-Range": {lostDate.Format(http.TimeFormat)}}
		if status, _ := f.sendUnsigned(topology.ClusterA, http.MethodGet, "photo", "", header); status != http.StatusOK {
			t.Errorf("the resumed download of the lost content has status %d, expected 200 with the whole object", status)
		}
	})
}

// The date of a wrong clock would bound those of the bucket's successor for a year.
func TestWrongClockEndsNoValidationInARecreatedBucket(t *testing.T) {
	runClockTest(t, func(f bucketFixture) {
		f.setSiteClock(topology.ClusterA, oneYear)
		f.uploadUnsigned(topology.ClusterA, "photo", "content")
		f.setSiteClock(topology.ClusterA, 0)
		f.requireAnswers(topology.ClusterA, http.StatusNoContent, makeRequest(http.MethodDelete, "photo", "", ""), makeRequest(http.MethodDelete, "", "", ""))
		f.requireAnswers(topology.ClusterA, http.StatusOK, makeRequest(http.MethodPut, "", "", ""))
		f.openBucket()
		runWithClockOffset(f.machines, time.Hour) // It exceeds the margin that follows any deletion.
		header := http.Header{"If-Modified-Since": {f.uploadUnsigned(topology.ClusterA, "photo", "other").Format(http.TimeFormat)}}
		if status, _ := f.sendUnsigned(topology.ClusterA, http.MethodGet, "photo", "", header); status != http.StatusNotModified {
			f.t.Errorf("a GET with the object's date has status %d, expected 304", status)
		}
	})
}

func TestTagEditKeepsTheDateAfterAnUnshippedPurgeOfAWronglyDatedKey(t *testing.T) {
	runClockTest(t, func(f bucketFixture) {
		f.setSiteClock(topology.ClusterA, time.Hour)
		heal := f.cutRoutes(isBetweenClusters)
		f.checkUploadOffset(topology.ClusterA, "photo", 0)
		f.setSiteClock(topology.ClusterA, 0)
		f.requireAnswers(topology.ClusterA, http.StatusOK, makeRequest(http.MethodDelete, "photo", "purge=", ""))
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterB))
		date := f.putDatedObject("photo")
		require.Value(f.operator.Failover(f.t.Context(), topology.ClusterA))
		heal()
		require.NoError(f.t, f.waitForStatus(chaos.CheckDrained))
		runWithClockOffset(f.machines, 20*24*time.Hour)
		if status, _ := f.sendUnsigned(topology.ClusterA, http.MethodPut, "photo?tagging", emptyTagging, nil); status != http.StatusOK {
			f.t.Fatalf("the tag edit has status %d, expected 200", status)
		}
		if _, edited := f.sendUnsigned(topology.ClusterA, http.MethodHead, "photo", "", nil); !edited.Equal(date) {
			f.t.Errorf("the tag edit moved Last-Modified from %v to %v", date, edited)
		}
	})
}

// No node can tell which clocks are right. Dates are right again as soon as two sites are, and an ETag validates throughout.
func TestDatesRecoverFromWrongClocksWithoutAReference(t *testing.T) {
	for name, test := range map[string]struct{ loseReference, restoreReference func(bucketFixture) }{
		"two wrong sites": {
			loseReference:    func(f bucketFixture) { f.setSiteClock(topology.Witness, oneYear) },
			restoreReference: func(f bucketFixture) { f.setSiteClock(topology.Witness, 0) },
		},
		"forced failover after a restart": {
			loseReference: func(f bucketFixture) {
				f.stopSites(topology.ClusterB, topology.Witness)
				f.restartSites(topology.ClusterA)
				f.forceFailover(topology.ClusterA)
				time.Sleep(pastLease)
			},
			restoreReference: func(f bucketFixture) { f.setSiteClock(topology.ClusterA, 0) },
		},
	} {
		t.Run(name, func(t *testing.T) {
			runClockTest(t, func(f bucketFixture) {
				f.setSiteClock(topology.ClusterA, oneYear)
				test.loseReference(f)
				f.checkUploadOffset(topology.ClusterA, "photo", oneYear)
				test.restoreReference(f)
				f.checkUploadOffset(topology.ClusterA, "later", 0)
				f.checkUploadOffset(topology.ClusterA, "photo", 0)
				f.uploadUnsigned(topology.ClusterA, "photo", "other")
				header := http.Header{"Range": {"bytes=2-"}, "If-Range": {`"` + computeETag("content") + `"`}}
				if status, _ := f.sendUnsigned(topology.ClusterA, http.MethodGet, "photo", "", header); status != http.StatusOK {
					f.t.Errorf("the resumed download of the replaced content has status %d, expected 200 with the whole object", status)
				}
			})
		})
	}
}
