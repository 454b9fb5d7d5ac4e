# ci-4: the history checker fails a correct run after a rebuild

- Class: PROMISE
- State: fixed
- Found by: a failure of `TestRebuildADestroyedPrimary`
- Test: `TestCheckScriptedHistories` (internal/tools/history)
- Cost: none

The test sometimes reported that the operations of epoch 3 had no sequential order. The checker ignored every answer of the rebuilt cluster that named a version of the
abandoned epoch, such as a conditional edit of shipped content. It then judged the later operations without that edit.

Answers under the lease of a later epoch are now checked like any other, which is stricter. With more writes before the failover, 2 of 40 recorded histories failed the old checker, and none of the same 40 the new one.
