package shard

import (
	"github.com/epochstore/epochstore/internal/object"
	"github.com/epochstore/epochstore/internal/release"
)

//msgp:vartuple RecordDeliveries
//msgp:ignore FeedObserver

// FeedObserver receives each bucket whose feed has changed. It must neither block nor call the Shard.
type FeedObserver func(object.BucketID)

// ObserveFeeds calls observer until stop is called. Unlike WatchFeed, it needs no goroutine for each bucket.
func (s *Shard) ObserveFeeds(observer FeedObserver) (stop func()) {
	s.feeds.mutex.Lock()
	defer s.feeds.mutex.Unlock()
	if s.feeds.observers == nil {
		s.feeds.observers = map[*FeedObserver]struct{}{}
	}
	s.feeds.observers[&observer] = struct{}{}
	return func() {
		s.feeds.mutex.Lock()
		defer s.feeds.mutex.Unlock()
		delete(s.feeds.observers, &observer)
	}
}

// RecordDeliveries applies several RecordDelivery commands. It has no result.
type RecordDeliveries struct {
	Records []RecordDelivery
}

// GetClusterVersion implements release.VersionedCommand.
func (*RecordDeliveries) GetClusterVersion() release.ClusterVersion {
	return release.VersionRecoveryRules
}

func (c *RecordDeliveries) apply(tx *transaction) (any, error) {
	for index := range c.Records {
		if _, err := c.Records[index].apply(tx); err != nil {
			return nil, err
		}
	}
	return nil, nil
}
