# Tests that raced

## The test of `bench` across machines

It was thought the likeliest to fail by chance. Load alone did not make it: 36 runs passed, six at a time on four cores, and so did 12 more, four
at a time on one. So we read it for what it assumed, and forced each assumption to fail.

| Assumed | Forced by | Gave | Now |
|---|---|---|---|
| Four seconds after the start, the guests are running | Pausing that part for 6 s | "a VM named vm3 already exists" | The cut also waits for the end of the warm-up |
| The cut comes before the guests finish | Cutting 12 s late | "has forgotten vm3" | Those guests run until the cut |
| A pipe that nobody reads holds a node's log | Not forced. A starved etcd wrote up to 16 KB of the 64 | It would block etcd | Logs are files, and a failure prints them |
| A host that has just served answers again in time | Not forced | The part would say that it had forgotten its VMs | The part keeps the first answer |

Two remedies failed first. Asking `status` whether the guests had swapped starved along with them. Keeping the part from saving its record kept its VMs,
but guests free their pages as they end. The test still needs every part to be ready within 15 s.

## A lost page that was never out

A test wiped a host and had a guest touch its first page, which it had written before all others. It was the one failure of 861 when `make test` first ran whole
on two cores (5668b33, 36 minutes on a busy machine): the guest was not stopped. In 170 tries of the same steps the page was still resident 129 times, and was rightly read; the other 41 guests were stopped. The test now
touches a page that it has seen to be absent.
