# wards-3: one wrong clock kept a replaced password working, or refused it early

**Found by** the tester of clocks, leases and grants (a model), on real processes.

**How it showed.** A node that was 30 days ahead took a reset with an overlap of 5 s, and the old secrets worked for a month. Other wrong clocks brought them back, or refused them for good within the overlap.

**Cause.** Each node dated and checked the overlap by its own clock.

**Fix.** Both go by `AgreedTime`. A node that has no such time refuses a former secret retriably, and takes the present one. OIDC tokens, and the end of a certificate's login, go by the clocks that the node hears.

**Test.** `UserAdminTest.aWrongClockNeitherLengthensNorShortensIt`.

**Cost.** A reset with an overlap needs most nodes up. The TLS handshake still checks certificates by the node's own clock.
