# Edits during an outage

Merging register by register is right for each key, but applications act on stale reads. A conditional self-copy put an old
encryption envelope on new bytes. A caption edit made a revoked photo public again. "Make private" answered 404 for an upload
that then drained in as public. New bytes under an edited header kept their Last-Modified, so `If-Range` joined two contents.

## Bound edits

The direct form gives each field two registers, the highest unbound write and the highest bound edit, and computes the value on
every read. Every reader would have had to change, and an obsolete bound edit can stay on one cluster only.

Content versions and unbound writes only rise, so an overtaken bound edit never counts again. A record therefore drops it at
once, keeps the visible value in the existing register, and stores the unbound write beneath it only while a bound edit is in
effect. Other records keep their encoding byte for byte, and `verify` compares values without doing anything. A property test
checks the merge against a store that runs the writes in order. The history checker's model store uses the two-register form.

Found on the way: a write that depended on a read compared only the record's latest version. Content or an ACL that drained in
beneath a newer tag edit went unnoticed. It now compares all four.

An edit of an absent key is refused once the shard's stable version is in the current epoch. No older upload can arrive then,
and a key that the user has just deleted answers 404 whether or not its tombstone has been collected.

`Last-Modified` has [its own entry](dates.md).
