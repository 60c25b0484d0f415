# Refusing in the monitor, without QEMU's help

## The problem

[G4](bugs/3650-g4-refusal-in-mid-handshake.md) needs a refusal before a monitor's command has done anything. The library already wrapped two of QMP's handlers, for post-copy, through `qmp_find_command()`. That has two gaps. Only a QEMU with modules exports its functions, and neither Proxmox's nor a default build from source has modules. And HMP's handlers do not pass through QMP's table.

## Options

Only the last was built. The others were judged from the source of QEMU 7.2 and 11.1.

| Option | Why not |
|---|---|
| Exported functions where they exist, and the hook elsewhere | It leaves the crashes in place for a QEMU without modules, and for HMP |
| A proxy before the monitor, or a filter in the hook of `recvmsg()` | QEMU reads a monitor byte by byte, and it may be a terminal with line editing, a multiplexer or TLS |
| Hiding types in GLib's hash tables | Network and block back ends, and modes of migration, are no types. The refusal would not give its reason |
| Watching the strings that QEMU's parsers make through GLib | It hooks very frequent calls, cannot see which command a string belongs to, and also sees QEMU's answers |
| A migration blocker for the `cpr` modes | It covers two rows, needs exported functions, and their arguments differ between versions |
| **Finding both tables by their shape** | Chosen |

## The choice

As QEMU enters its main loop, the library searches the program's variables. QMP's table is a doubly linked list whose entries begin with a constant name and a function. Every back link must hold, and the list must have `query-status`. An entry of HMP's array is four constant strings, a word, and a function. Arguments are read by the layout of QEMU's values, and an error is a zeroed block that begins with its message. The headers of QEMU 6.2 and of the tree after 11.2 agree on all of these, except for the place of QMP's link, which is searched for.

Each pointer is first read with `process_vm_readv()`. So a QEMU with other layouts is not expected to crash. Its requests would reach the last guard, as all did before, and `hazards_test` would fail with it.

There is one path for every QEMU, so the tests on Debian's builds run the code that Proxmox's does. Turning post-copy into pre-copy now uses it too, and no longer needs modules. Paging a hot-plugged DIMM still does.

The library cannot print on a human's monitor. It replaces the name that was asked for with the refusal, which QEMU then quotes as an unknown name.
