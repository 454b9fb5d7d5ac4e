package admin

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/epochstore/epochstore/internal/admin/problem"
	"github.com/epochstore/epochstore/internal/feed/notify"
)

const (
	// maxNotificationLagSeconds is the lag from which deliveries that do not fail are a problem too.
	maxNotificationLagSeconds = 300
	maxNamedSubscriptions     = 3
)

// SumNotifications returns one status for each bucket and target of reports, in order.
func SumNotifications(reports []ShardReport) []notify.Status {
	sums := map[[2]string]notify.Status{}
	for _, report := range reports {
		for _, status := range report.Notifications {
			key := [2]string{status.Bucket, status.Target}
			status.Add(sums[key])
			sums[key] = status
		}
	}
	return slices.SortedFunc(maps.Values(sums), func(x, y notify.Status) int {
		return cmp.Or(cmp.Compare(x.Bucket, y.Bucket), cmp.Compare(x.Target, y.Target))
	})
}

func (s *Status) addNotifications(taken *snapshot) {
	var reports []ShardReport
	for _, state := range taken.shards[s.Primary] {
		reports = append(reports, state.ShardReport)
	}
	s.Notifications, s.IsNotificationLagPartial = SumNotifications(reports), len(reports) < s.ShardCount || len(s.UndrainedEpochs) > 0
}

func (d *diagnoser) checkNotifications() {
	var sentences []string
	for _, status := range d.status.Notifications {
		if status.FailureCount > 0 || status.LagSeconds > maxNotificationLagSeconds {
			sentences = append(sentences, fmt.Sprintf("Target %s is %s%d events and %s behind bucket %s%s.",
				status.Target, formatIf(d.status.IsNotificationLagPartial, "at least "), status.LagEvents, FormatSeconds(status.LagSeconds), status.Bucket, formatIf(status.LastError != "", ": %s", status.LastError)))
		}
	}
	if count := len(sentences); count > 0 {
		d.addProblem(problem.NotificationsDelayed, 0, "%s%s", strings.Join(sentences[:min(count, maxNamedSubscriptions)], " "),
			formatIf(count > maxNamedSubscriptions, " So are %d others.", count-maxNamedSubscriptions))
	}
}
