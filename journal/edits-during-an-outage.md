# Edits and dates during an outage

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

## Last-Modified

| Option | Why not |
|---|---|
| The content's date, ignoring header edits | A self-copy must advance the date, and a slow clock still gives newer content an older date |
| Validate only an exact date | S3 clients expect 304 for any later date, and two clocks can give the same second |
| Start each epoch's dates 30 s ahead | Every object written after a failover would be dated in the future, even with correct clocks |
| One second more on every overwrite | A key written 100 times a second runs 100 s ahead each second |

A record has a lower bound on its date, stored only when it exceeds the writer's clock. A write moves it to the next second
only if the writer's clock has left the previous write's second, so a hot key's lead does not grow. A merge moves it past the
date of the content that loses. That makes a superseded offer cost a log write if, and only if, its date is not before the
winner's. A tombstone is collected only after the clock has passed its date.

Both clusters derive the same date from the same two records. They do not if two contents drain in, one after the other, beneath
one edit, so the second merge ships the record again. Doing that for every raised date would make the clusters raise a hot key's
date in turns, so it applies only to content of an epoch that has ended.

A cluster cannot order its dates after those that it has not seen. So until the drain, and on the standby, only an exact date
validates, and not even that within a minute of the failover.

The standby can raise a date during a drain just before the primary overwrites the key and reaches the same second. The standby
therefore raises that overwrite's date too, and ships it, if the two writes were in different seconds. The lead then grows by at most one
second per second of writes, so the clusters do not take turns. The date is still shared until that record has made its round trip.

Two cases remain. A clock that is set back after a tombstone's collection can repeat a date. And the lead is capped at 15 minutes, which a
hot key reaches if the clocks within one cluster are more than a second apart.
