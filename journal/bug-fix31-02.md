# fix31-02: an urgent body ships slowly while small uploads overload the link

- Class: HANG
- State: open
- Found by: an independent test of the fix for fix29-01
- Test: `TestUrgentBodyShipsWhileSmallUploadsOverloadTheLink` (internal/replication)
- Cost: none
- Known issue: While small uploads exceed the link's rate, a large body with a permission edit gets only one turn in nine, like other large bodies: 1 MiB needed 269 s at 250 KB/s. It ships once the overload ends.

This is a cost of [fix29-01](bug-fix29-01.md). Offers carry the bodies of small objects, and now precede urgent bodies too. Before that fix the same body needed 28 to 43 s, and without overload it needs 8 s.
By the code, a message that waits for over two minutes starts again, and a large body that a pull has promoted waits in the same way. Neither was run.

The fix was kept, because the old bug delayed every revocation and delete, even on a link that was not overloaded.
A remedy has to separate offers with bodies from those without, and was not attempted.
