# floods-1, floods-2 and forms-1: the search for other forms

**Found by** a tester of load and size (a model). The manual admitted forms-1's rest.

**How it showed.**

- floods-2: one dry run of an id of 400 KB ran every log node out of memory in turn.
- floods-1: so did 200 small erasures at once, on one node.
- forms-1: a search or export of over 20,000 ids named no other forms.

**Cause.** Each request made up to 100,000 guesses at once, each a whole copy of its id. Long lists were left out since they might outlast a request.

**Fix.** Guesses are made in turns of 16,384 or a million characters, and only hits are kept. All erasures on a node share a few turns fairly, as do all exports. A long export's search is a job that goes on when it is asked for again.

**Weighed.** Fewer guesses for a long id would miss forms in silence. Asking for forms in parts from the command would have given one pass several audit records.

**Tests.** `FormSearchTest`, and `ListExportTest.aLongListHasItsOtherFormsNamed`.

**Cost.** Requests wait for their turn. Each pass of a list of over 20,000 ids now looks for forms first.
