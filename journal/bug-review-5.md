# review-5: two transient read errors make an encrypted file count as plaintext

- Class: WRONG
- State: fixed
- Found by: an independent review of 5a4f9e05
- Test: `TestFileOpenedDuringReadErrorsIsDecryptedAfterwards` (internal/storage/encryptedfs)
- Cost: none

After EIO on both header pages, `Open` succeeded and reads returned ciphertext for as long as the handle was cached. It showed in a unit test, and was not tried on real processes.

**Cause.** An unreadable header counted as a missing one.

**Fix.** Such a handle fails its reads with EIO, and reads the header again each time. `Open` still succeeds, so a lasting fault is handled like any unreadable page.
