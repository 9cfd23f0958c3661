# Whose a damaged event is

## Problem

Release 0.1.0 read no id from malformed JSON. An event cut short in its last field went under the quarantine key, was still served after its person's erasure, and held every erasure
in the cluster at `key-destroyed`. One run over 45 million untidy events quarantined 10,407.

## Options

| option | fault |
|---|---|
| Search the bytes for each id's member name | Not built. It takes `item.id` for `id`, and can't tell whether a person's values are there without their id. |
| Parse forwards to the damage, and backwards from the end | Not built. The backward pass doesn't know which objects it is in. |
| Rebuild a valid document from the whole tokens, and walk the policy through it | Chosen. Wildcards, ranks, placeholders and strings that hold JSON all work as they do in a sound event. |

The walk also answers the harder question. A personal value whose person has no id means that the damage may hide someone, and the event then needs the quarantine key as well as the keys
of those it names. That is an ordinary joint envelope, so the stored format didn't change.

## What failed

- We took a name or string with bad bytes in it for damage to that token alone. The property test overwrote a stretch that held a closing brace. The rest of the event then seemed to be
  inside a clear object, and a person's name was left with nobody answering for it. An unreadable name, control bytes, and a last closer with containers still open now count as lost text.
- A string in single quotes that was cut short was copied without a check of its first quote, so the rebuilt document was invalid. Random jumbles of syntax found it. After the fix,
  5 million of them all gave valid documents.

## What it can't see

A stretch removed from the middle can join two tokens into one that is valid, such as `11` and `33`. Nothing in the event shows that, so the property test only overwrites in the middle.
