# crypto9-01: no command created the key file that two procedures need

- Class: PROMISE
- State: fixed
- Found by: following the manual of encryption on separate processes
- Test: `TestStartWithAWrongKeyChangesNoFile` (test/storage)

After the loss of a site's master key, and for a move from Vault to a file, the manual said to install a new key file. `encryption enable` refused a configuration
that has a `[[master_key]]`, `encryption rotate` refused a missing file, and the file's format was undocumented. So a site without its key could not even be rebuilt.

`encryption create SITE` now writes the file, and refuses if it exists. `rotate` still refuses a missing file: on a host that merely lacks it, the result would replace the nodes' only key.
