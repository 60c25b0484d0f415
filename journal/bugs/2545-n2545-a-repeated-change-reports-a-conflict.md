# N2545: A repeated change reports a conflict with its own first attempt

Found by an independent tester (a model), on real processes. It came with [N2501](2501-n2501-a-command-gives-up-after-one-standstill.md)'s fix.

## How it showed

`vm rm x` removed its VM while the pool stood still for 8 s, and was answered `unavailable`. Somebody added a new `x`, and the command's repeat then failed with "the name now belongs to another VM". A user who ran it again would have removed the new VM. Likewise `vm add`, beside a host that stood still for 28 s, said "already exists" of its own VM.

## Open

The command still fails, but now says that its earlier attempt may have taken effect, and to look before repeating it. No repeat touches a wrong VM.

Left to try: let a removal take that one conflict for success. It first needs a code of its own, since "a guest is attached" is a conflict too.
