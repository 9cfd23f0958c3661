# The simulator's seeds before 0.4.0

A model that wrote none of the code ran each of these once, at f7032a39, from seed 909,000,000 on.

| scenario | seeds | passed |
|---|---|---|
| `system` | 3,000 | 2,999 |
| `recovery` | 1,000 | 1,000 |
| `table` | 150 | 150 |
| `purpose` | 150 | 150 |
| `transfer` | 150 | 150 |

The `recovery` seeds ran in five parts of 200. The planted bugs were not run.

## The failure

`system` seed 909002675 ended with the refusal "This cluster is not being restored". It has not been traced.
