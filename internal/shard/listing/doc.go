// Package listing merges the sorted keys of many shards into the pages of a bucket's listing. It does no network I/O.
//
// Keys are hashed, so every shard holds a part of each page. Each node merges the shards that it leads
// with ReadNodePage, and the gateway merges the nodes' pages with CollectPage.
package listing
