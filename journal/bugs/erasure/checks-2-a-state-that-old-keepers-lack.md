# checks-2: an upgraded node asked old keepers about a state that they lack

**Found by** the independent checker of 0.4.0 (a model), with `testing/history`'s `edge rolling_upgrade`. No release had it.

**How it showed.** In mid-upgrade, `POST /v1/erase` with `until: erased` answered `accepted` at once. The keepers' leader logged `ledger.progress failed`.

**Cause.** Purposes added `ERASED_IN_PART`, and a wait for `erased` is sent as a wait for that. A keeper of 0.3.0 can't decode the name. The other tests of upgrades wait only for `key-destroyed`.

**Fix.** The keepers treat both waits alike, so `Awaited` always says `ERASED`. Asking which release runs would have added a case for nothing.

**Test.** `AwaitedStateTest`, which failed without the fix.

**Cost.** None.
