# trails-2: the audit trail kept a password with a slash

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** A reason with `https://mover:hunter/2@wiki/7` was recorded as given. So were a login whose name has an `@`, a password with a quotation mark, and a token with no name.

**Cause.** Reasons were masked by the narrow pattern that is meant for names, which may themselves be URLs.

**Fix.** In a reason, a basis or a reference, a URL that may have a login is masked up to its last `@`.

**Not taken.** Widening the pattern for every member. The trail could then not tell some users apart.

**Test.** `AuditedLoginsTest`.

**Cost.** There, a URL with a port and a later `@` loses its host. Earlier records stay as they are, and only the trail's copy of the text is masked.
