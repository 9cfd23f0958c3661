# amend-3: leaving an entity to `"*"` changed its people's `kind`

**Found by** the tester of the fixes to amendments (a model).

**How it showed.** A second migration dropped an entity whose ids had a kind. Its events went to `"*"`, whose ids have none, and nothing refused that.

**Cause.** [runbook-14's check](runbook-14-kind-brought-people-back.md) passed if any one earlier entity spelt the id the same.

**Fix.** Every earlier entity that read an id there must. `as` must now stay the same for every id, since it also reads Avro and Protobuf bytes.

**Test.** A row of `AmendingNewRulesTest`.
