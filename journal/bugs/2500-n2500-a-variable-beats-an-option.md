# N2500: A variable beats an option

Found by an independent tester (a model).

## How it showed

With `TIERSWAP_CLUSTER` set, as the guide says, `vm rm web1 --force --cluster staging` removed the `web1` of the variable's cluster, and reported success. Most verbs of `vm` and `keys` ignored the option.

## Cause

CLI11 reads the variables of every verb, typed or not, in the order of their definition. The verbs of `vm` share one field, and so do those of `keys`. So a verb that was not typed wrote the variable over the option.

A test of the whole kind found a second case. `run --cluster` lost to `TIERSWAP_SOCKETS`, since `--sockets` outranks `--cluster`.

## Options

| Option | Verdict |
|---|---|
| A field for each verb | It mends two files, and leaves the trap for the next command |
| Read a verb's variables only once it is typed | Chosen. It is written once, in `run_commands()`, for both programs |

`run` also drops an inherited socket folder if `--cluster` was typed. An empty value is refused, since `--sockets "$UNSET"` fell through to the other option's variable.

## Test

`option_or_variable_test` finds the verbs, their variables and their examples in `--help`. It types each such option, in both spellings, at each position. It failed for `vm`, `keys` and `run` before the fix.
