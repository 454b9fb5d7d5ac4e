package control

import (
	"slices"
	"time"
)

// GetStateDate returns the time of the last change that c is known to include, in whole seconds.
// It is only shown to operators. Below release.VersionSettledKeys, only the history and the epochs have dates.
func (c *Configuration) GetStateDate() time.Time {
	date := c.ChangedAt
	if date.IsZero() {
		dates := []time.Time{c.HistoryStartedAt}
		for _, record := range c.Epochs {
			dates = append(dates, record.ActivatedAt, record.DrainedAt)
		}
		date = slices.MaxFunc(dates, time.Time.Compare)
	}
	return date.UTC().Truncate(time.Second)
}
