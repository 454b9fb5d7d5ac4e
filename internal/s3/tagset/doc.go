// Package tagset parses, validates and writes the tags of an object, a bucket or a lifecycle filter.
package tagset
