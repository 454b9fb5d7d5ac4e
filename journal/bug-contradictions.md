# contradictions: the manual contradicts itself (C-1 to C-20)

- Class: PROMISE
- State: fixed
- Found by: a review of the promises
- Test: none; the text was corrected
- Cost: none

| Items | Outcome |
|---|---|
| C-4, C-5, C-7, C-8, C-13 | The code was at fault: see [22.10](bug-22.10.md), [fencing-11](bug-fencing-11.md), [operator-09](bug-operator-09.md), [operator-10](bug-operator-10.md) and [record-9](bug-record-9.md). What remains of them is listed as open |
| C-1, C-2, C-6, C-9 to C-12, C-14 to C-20 | A summary overstated the page that has the details, and now agrees with it. For C-2, see [fencing-13](bug-fencing-13.md) |
| C-3 | Open: see [C-3](bug-C-3.md) |
