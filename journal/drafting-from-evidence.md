# Drafting a policy from evidence

## Problem

Release 0.1.0 gave each value to the nearest id. For payments shaped like `{"data":{"object":{"id":"ch_1","customer":"c7","receipt_email":"x"}}}` it took the payment for a person,
because an address sat beside its id, and gave it the address. The draft had no warning, and erasing `c7` reached nothing. Its survey counted each field apart from the others, so
it could not have known better.

## Options

Only the last was built.

| option | why not |
|---|---|
| Longer word lists | They say nothing about `ship_to` between a buyer and a seller, or about an id under a word that isn't listed. |
| Count on each node how often two fields change together | A person's events are spread over partitions and pages, so the answer would depend on the partitioning. |
| A uniform sample of events | A few thousand events out of millions seldom hold two about one person. |
| **Sample events by the hashes of their ids** | Chosen. Every page keeps the same people, so samples add up, and a small stream is kept whole. Only keyed hashes leave a node. |

An id that stands for many people can be too rare for any sample. So each page also watches for an id whose email address keeps changing, and puts those events first.

The comparison counts different ids and values, not events. Otherwise three events about one order would look like proof that its note is the buyer's.

## What it gives

| trial | result |
|---|---|
| 3,000 generated streams with a known owner for every value | All 1,032 clean ones were accepted. Of 1,968 untidy ones 891 were accepted and the rest refused. No accepted draft erased wrongly for the 12 people tried in each. The suite runs the first 400. |
| 1.5 million orders on a local cluster, with 400,000 people, the buyer's and the seller's values under neutral names, and one id in 5,000 a stand-in that looks like any other | Both owners were right and the stand-in was found, in 8 s on four cores. |
| The 329 GitHub examples in `@octokit/webhooks-examples` 7.6.1, values only | The draft went from 81 KB with 299 events unattributable to 71 KB with 20. It is still refused, with many guesses: most fields there are a repository's, and the data doesn't say whose those are. |
| 200,000 events of the demo's stream, from a file | No guesses. It took 7.4 s of CPU, against 6.2 s for 0.1.0, in one run each. |

## Wrong guesses

The generated streams found four faults, each in a draft that had no guesses:

- Text named for an id under an unknown word (`fahrer_remark` beside `fahrer_id`) went to the one person who was recognised.
- A stand-in id went unnoticed when its people had only free text, with no address to count. A word that recurs among made-up ids is now a guess too.
- With such a stand-in among them, an unknown word's ids no longer looked made up, and were ignored.
- For the same reason a value no longer went one to one with them. It is now enough that it stays with them.

Reading drafts found two more. The demo's profile key, an address with a dot before the `@`, passed for a made-up id and was left clear. And a type that named people only by small
numbers under an unknown word was left clear whole.

On GitHub's examples we first guessed the nearest person, who is often absent, and took `git@host:path` for an address, which made each repository a person.

## What evidence can't show

The generator leaves out two cases, since nothing in the data tells them from a clean stream: a value named for the wrong person when nobody has a second event, and unnamed free text
that belongs to an id under an unknown word.

The demo's couriers and customers are two series of ids that overlap, and its draft doesn't give the couriers a `kind`. We raise that doubt only when the same id has different values
that look like names or email addresses, and the demo's don't. Comparing any field called `name` would also split its profiles from its buyers, who are the same people.
