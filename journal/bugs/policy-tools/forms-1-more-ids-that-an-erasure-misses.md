# forms-1 and forms-2: id warnings that could not be settled, and second ids that drew none

**Found by** a tester of the checks on ids (a model), with 60 made-up streams in the shapes that common systems emit. The checks' author knew of `users/17` and the tenants.

**How it showed.**

- forms-1: ids such as `users/17`, `urn:li:member:17`, an LDAP name or a base64 hash failed `policy check --strict` for ever, though requests name them just so. So did an address that a firm's staff share, and six users with changing IP addresses.
- forms-2: with no guess and a passing check, a person could be `5f7c…` and `auth0|5f7c…`, `17` and `17:eu`, or a number and a UUID under one field's name. Forty tenants could own 3,000 IP addresses, and an id could be `auth0%7C…`.

**Cause.** The data can't show what requests will say, and the user had no way to say it. An id's core was only an address, a UUID or its last digits, and sorts were compared only where a contact joined two ids.

**Options.** A key in the policy would settle a warning for good, but it would be a stored form that older nodes and readers refuse, for a thing that sealing never reads.
Accepting all warnings about a path would hide a second spelling that turns up later. Dropping the rule for paths would bring field-5 back.

**Fix.** Each warning has a name, made of its sign and its path, which `policy check --accept` takes. A made-up token after a prefix is a core, and so is a number before a word.
Ids of one name and kind must be of one sort. An id that owns 32 addresses or numbers on average has too few values, however many it has.

**Tests.** `IdEvidenceTest`, and `MissedValuesTest.aWarningAboutAnIdSaysHowToAcceptIt`.

**Cost.** One more pattern for each id in a check. Two populations under one field's name now draw a warning, until one has a `kind`.

## The rest of forms-2

That fix left streams uncompared, and missed Salesforce's ids of 15 and 18 letters, a merged account's two numbers, and one address in two letter cases.
The cause was the same in each: the check compared only one stream, only a wrapped id with a plain one, and never looked at time.

| evidence | how it is found |
|---|---|
| Any sign, between two streams | The command samples each other stream under its own policy. The hashes have one key in a cluster, and every sample keeps the lowest tickets, so both samples hold the same people. |
| An id that is another plus an ending | A survey also hashes a made-up id without its last 1 to 4 letters, if 12 are left and no number is cut. |
| Two spellings, of which neither is plain | Each id and contact gets a *plain form*, without letter case, wrapping or a phone number's punctuation. |
| A merge | Each sampled event has its timestamp. Ids that were in use fall silent at an event that ties each to another, which goes on; or two ids with one contact never interleave. |

**Options.** Reading all of every other stream would make each check cost as much as the whole cluster, so the default is a million events between them. Salesforce's checksum could be computed, but that would mend one vendor.

**Wrong guess.** Silence alone looked like a merge for customers who come once, beside four agents who go on. The silent id must have come twice before, and the successors must differ.

**Tests.** Six in `IdEvidenceTest`, and `MissedValuesTest.aCheckWarnsIfAnotherStreamNamesTheSamePeopleByOtherIds`.

**Cost.** Up to five more hashes for each id in a check, and the other streams' samples. Counted ids that differ only in letter case now draw a warning, which `--accept` settles.

## What no check can find

A check is a function of the events, so it is enough to give two worlds with the same events and different right answers.

- `{id: 17, bio: a}` and `{id: 90, bio: b}` are two people, or one with two accounts. So are `acme:17` and `globex:17` in one field.
- `{id: 5, email: a}`, `{id: 5, email: b}` and `{id: 5, email: a}` are a person with two addresses, or a firm with two staff.

A warning on these would be a warning on every ordinary stream. The manual states the limit.
