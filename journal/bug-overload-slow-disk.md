# overload-slow-disk: One slow pack disk gets most small uploads refused

- Class: HANG
- State: fixed
- Found by: an independent test of the fix for overload-log
- Test: `TestLateBackgroundFragmentTimesOutAndThePackUsesANarrowerCode` (internal/pack/packstore), `TestLatePackingRefusesNoUploadWhileTheLogHasAmpleSpace` (test/simulation)
- Cost: under sustained overload the log grows to the size of its disk's free space before uploads get `SlowDown`

On 2 x 4 nodes under 1 MB/s of 16 KiB uploads, one pack disk wrote 100 kB/s. After 85 s, 1,090 of each 1,280 uploads got `SlowDown`.

The fix for [overload-log](bug-overload-log.md) had two faults. Any progress extended a fragment's timeout, so a pack without a spare node waited for the slow disk instead of using a narrower code.
And any overdue round limited uploads, whatever had delayed it and however much space the log had. Such a limit also stayed while `compact` held the packing lock.

Progress no longer extends the timeout of a fragment that has taken three times as long as its pack's median, if the other nodes can hold a code ([fix16-01](bug-fix16-01.md)). That alone would not suffice, because each pack still waits 30 s for the slow disk.
So the limit now applies only while the leader's log is larger than its disk's free space, which also covers packing that lacks processor time.

The same load then had no refusal in one run of 200 s. A disk that stays slow still delays packing, and leads to `SlowDown` once the log has grown that far.
The test of overload-log now gives the log a nearly full disk.
