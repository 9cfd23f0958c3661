# screens-8: smaller gaps in the console

**Found by** the tester of the console (a model). The tests are in `ConsoleAnswersTest`, but for the two marked *, which are in `ConsoleJobsTest`.

| how it showed | cause | fix |
|---|---|---|
| After `erase 17`, `17.0` was not found, here or by `erasure show`. | `17.0` is both a text and a number, and its state is the lesser of the two. | `erasure/show` adds `also_means`. Calling it `erased` was rejected: someone whose id is the text `"17.0"` still has a key, and receipts go by that state. |
| A hold with no erasure was not found by its reference. | Only requests were searched. | The page lists matching holds. |
| A search by reference opened with "Nobody has asked to erase a person with this id". | The page can't tell an id from a reference. | It opens with the references, and then says what holds if an id was meant. |
| A lone survivor listed itself as unknown.* | States come from the controller. | The page shows the node that answers it as up. `cluster status` still says what the controller knows. |
| A search on a stale page stayed at "Loading…".* | Only panels that had been drawn were marked. | An empty panel says that the node is silent. |
| A token of spaces gave no message. | It was trimmed to nothing, and not sent. | It asks for the token. |
| `unknown_type` stayed as a green 0. | Events that were read before the policy are counted under it. | The column shows only if something waits or has an alarm, or it is the only one. |
| A stream that was always sealed showed "Moved: no". | The column was always there. | It shows only where there is, or was, somewhere to move. |
| On a phone, a request's state and receipt were off the screen. | The table had six columns. | Each request is a card. |
| "is at erased", "1 ranges", and backticks. | | Each state has a sentence, one is singular, and commands are set as code. |

**Cost.** One more reading of the holds' summary for each refresh, during a search.
