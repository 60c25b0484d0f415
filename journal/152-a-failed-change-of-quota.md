# A failed change of quota

## The problem

A quota is in force once the host's journal has it, and etcd keeps a copy for the loss of that disk. `vm set` writes etcd first. The promises said that any failed `vm set` might
come true after such a loss. That covered two different cases.

- **A refusal.** A lower quota is checked again after the write to etcd, since the guest goes on writing. The operator was told "no", while etcd kept the new quota for up to a second.
- **No answer,** from etcd or from the host.

## Options

All but the last are on paper.

| Option | Trouble |
|---|---|
| Write the journal first | The doubt only changes sides: a quota in force is undone by a recovery |
| Enforce the lower quota before writing etcd | Guests are refused by a quota that may never come into force |
| **Write the old quota back before refusing** | One more round trip, in a rare race |

If writing it back fails, the answer is "unreachable" and not a refusal. That leaves only the unanswered request, whose outcome no protocol can tell. The command now says so, and says to repeat it.
A repeat with the old quota used to return at once, without looking at etcd, so it settled nothing. It now writes etcd like any other.
