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

**Left.** Streams are not compared. Nor are Salesforce's ids of 15 and 18 letters, a merged account's old and new numbers, or one address in two letter cases. A tenant whose few addresses recur looks like a person.

What is left has an expected failure in `MissedValuesTest`, for two streams only.
