# guards-02: an anonymous form of 60 kB made a node allocate 390 MiB

- Class: CRASH
- State: fixed
- Found by: an independent test of access control
- Test: `TestProtocol/FormExpansionIsBounded` (test/protocol)
- Cost: none

`readForm` bounded the fields before it replaced `${filename}`, so their size was quadratic in the request's, and the error then quoted 81 MB.

`expandFileName` computes the size first and refuses more than 64 KiB. Three related amplifications are closed too:

- An error message is cut at 4 KiB.
- A credential scope has at most 256 bytes, which bounds the signing-key cache (`TestLongScopeIsNotCached`).
- GetObjectAttributes writes a repeated attribute once. Each `ObjectParts` added up to 1,000 parts (`TestProtocol/RepeatedAttributesAreWrittenOnce`).

Its case passes on real processes.
