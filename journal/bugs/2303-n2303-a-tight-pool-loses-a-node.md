# N2303: Guests wait for seconds when a tight pool loses a node

Found by an independent tester (a model) of clients' records, and seen again by a second.

## How it showed

One of three nearly full pool nodes was paused or killed, on a busy machine. Swap disks' writes took up to 13 s, against 1.4 s in a roomy pool. Paged guests waited up to 7.9 s.

## Fix

None: **this bug is open,** its cause is not traced, and it has no test.
