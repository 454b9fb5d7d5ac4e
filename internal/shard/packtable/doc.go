// Package packtable is a shard's table of packs: where their fragments are, and how many rows refer to each.
//
// A pack passes through these states, and never returns to an earlier one.
//
//	State     Rows                 Ends with
//	reserved  hold                 Commit; Release aborts the reservation
//	open      hold, layout, usage  Release; only now can rows attach to the pack
//	closed    layout, usage        the release of its last body
//	dropped   dropped layout       Remove, once its fragments are deleted
package packtable
