# review-4: one key can stall a whole import

- Class: HANG
- State: fixed
- Found by: review of the code
- Test: `TestImportRefusesAKeyThatExceedsOneCommand` (internal/gateway)

A key with 1,000 versions and 18 kB of metadata in each needs a command of more than 16 MiB. The leader refused it, the import took that for temporary, and downloaded the key again without end. No later checkpoint was committed.

**Fix.** `KeyImport.AddVersion` adds up the encoded records, and fails the key beyond 15 MiB with that reason.

**Cost.** Each record is encoded once more. A key between 15 and 16 MiB now fails too.

**Independent test.** On real processes, a key of 1,000 versions with 19 kB of metadata each failed alone with its reason, and one of 800 was imported and shipped.
