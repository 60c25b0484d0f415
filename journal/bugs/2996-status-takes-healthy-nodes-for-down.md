# 2996. `status` takes healthy nodes for down in a large cluster

**Fixed.**

With 1,000 hosts on separate machines, `status` reported 489 of them and all 20 pool nodes as down, with "no answer", after 3.3 to 4.3 s. All were serving. Those that answered were exactly the first 511 that it had called.

It opened all of its connections at once, and gives each half a second. The sharp cut suggests that a queue of the network dropped the rest, which TCP would have sent again only after a second. That was not traced.
It now opens 128 at once, and then one every 2 ms, which is about what a handshake costs it. Its deadline already allowed 20 ms for each host.

There is no test, since loopback drops nothing. [2993](../2993-four-hundred-hosts-and-a-thousand.md) says what was measured afterwards.
