# ledgers-3, ledgers-4: an import that was copied again after a takeover served erased people

**Found by** a model that tested imports, takeovers and estates on real processes. The destroyed events were one of its leads.

**How it showed.** A topic was imported and promoted after the last backup. A takeover left its stream empty, and the import copied it again.

- ledgers-4: Ada's order had been trimmed, and the stream then classified `--no-personal-data`. The order came back under that word, and she was `erased` while consumers got her name.
- ledgers-3: a quarantined event had been assigned to Ada, who was erased. It came back as nobody's, and was served.
- Events that `quarantine destroy` had taken came back under the stream's next key. That needed no empty stream, only a backup from before the import's end.

**Cause.** A takeover took a stream that it left empty to have none of its old events, ever. So it kept its last classification, skipped its assignments, and served its quarantine.

**Fix.** A stream that an import feeds is taken to get them all back. See [the design](../../imports-after-a-takeover.md).

- It is `plaintext` again, and the command names it, unless a rule gives its name that word and it had deleted nothing when it was classified.
- The last edit takes its assignments from the old metadata, and an assignment is confirmed only once the keepers have that. The keys that must not be lent again come with them.
- If it ever had a quarantine key destroyed, its present one is withheld, as after a later policy. That key can't be destroyed before promotion, or the rest of the copy would be served under a third.

**Tests.** `RecopiedImportsTest`. Each of the three failed without the fix.

**Cost.** An import that was classified by hand holds erasures up until it is classified again. Withholding also covers events that were quarantined after the destruction. What a takeover by 0.6.0 got wrong can't be told afterwards, so the changelog has a step for it.
