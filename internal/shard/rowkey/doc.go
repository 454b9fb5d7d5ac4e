// Package rowkey is the layout of a shard's table: the key of every kind of row. It is part of the storage format.
package rowkey
