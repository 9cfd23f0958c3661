# floods-1, floods-2 and forms-1: the search for other forms

**Found by** a tester of load and size (a model). The manual admitted forms-1's rest.

**How it showed.**

- floods-2: one dry run of an id of 400 KB ran every log node out of memory in turn.
- floods-1: so did 200 small erasures at once, on one node.
- forms-1: a search or export of over 20,000 ids named no other forms.

**Cause.** Each request made up to 100,000 guesses at once, each a whole copy of its id. Long lists were left out since they might outlast a request.

**Fix.** Guesses are made in turns of 16,384 or a million characters, and only hits are kept. All erasures on a node share a few turns fairly, as do all exports. A long export's search is a job that goes on when it is asked for again.

**Weighed.** We first kept every guess, since fewer may miss a form. No node stopped then, but the dry run had not ended after 150 s. So an id of over 16,000 characters may now be tried word by word, as any id with over 12 letters is. A refusal would have left such an id with no way to be erased by the command. Asking for forms in parts from the command would have given one pass several audit records.

**Tests.** `FormSearchTest`, and `ListExportTest.aLongListHasItsOtherFormsNamed`.

**Cost.** Requests wait for their turn. Each pass of a list of over 20,000 ids now looks for forms first.
