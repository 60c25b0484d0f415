# R1: A guest loses its preset or its opt-out, or gets another guest's limits

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

| What happens | Cause |
|---|---|
| A guest whose preset overrode its XML migrates to a host without one, and gets the XML's limits | The preset is merged into the start's limits, and `plan_disk()` applies whatever differs between the two starts. So a missing preset looks like an edit |
| Both hosts have the same preset. The guest arrives with the limits of `vm set`, where the target's preset should win. A preset of `--swap-rate 0` lifts no rate either | The same: what does not differ is no order |
| An opt-out that a guest brought along is gone after a save and a restore | Only its QEMU's environment holds it |
| A preset's swap rate does not reach a domain with a swap disk | `LaunchServer::answer()` looks for a preset only in requests for RAM |
| A guest from a stock host arrives with the limits of its restored copy, which has the same UUID | `SourceSearch` asks every host for that UUID, and believes the first answer |

## A fix to try

Keep the XML's limits, the preset and `vm set` apart in a guest's record, and combine them in one function. Take a record only from the guest's real source.

## Test

`tests/hypervisors/lost_presets_test.py` has six. Each passes without its trigger, such as the variable, the source's preset or the shared UUID. The opt-out lasts if the target has it as a preset.
