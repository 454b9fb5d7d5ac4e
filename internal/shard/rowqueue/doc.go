// Package rowqueue stores a queue in rows. Its entries have consecutive positions, starting from 1.
//
// A row holds a page of PageLength entries, each after its length as a uvarint. A page is deleted once all of its entries are consumed.
package rowqueue
