package scheduler

import "context"

// Class is the priority of a piece of work. A lower value is served first.
type Class uint8

// The classes, in order of priority.
const (
	ClassUser        Class = iota // A client's request, and a pull that it waits for.
	ClassUrgent                   // The deletes and permission edits of a drain.
	ClassIngest                   // Work that must keep up with users' writes: steady replication and packing.
	ClassRepair                   // Restoring lost redundancy.
	ClassDrain                    // Shipping a backlog: a drain, a catch-up or a rebuild.
	ClassMaintenance              // Collection, reclaiming space and scrub.

	// ClassCount is the number of classes.
	ClassCount = iota
)

func (c Class) String() string {
	return [ClassCount]string{"user", "urgent", "ingest", "repair", "drain", "maintenance"}[c]
}

type classKey struct{}

// WithClass returns a context whose work has the given class.
func WithClass(ctx context.Context, class Class) context.Context {
	return context.WithValue(ctx, classKey{}, class)
}

// GetClass returns the class of ctx, which is ClassUser unless WithClass has set another.
func GetClass(ctx context.Context) Class {
	class, _ := ctx.Value(classKey{}).(Class)
	return class
}
