# trails-3: one cut reply from S3 failed a backup, and an empty one hid backups

**Found by** the fixer who tried the testers' leads (a model).

**How it showed.** A mock bucket cut one reply short. A listing then failed at once, and so did the question whether a chunk exists. A listing that came as a 200 with no body passed for an empty folder.

**Cause.** The SDK doesn't retry XML that it can't read, and takes no XML at all for a last, empty page.

**Fix.** `S3Store` tries such a request four times, and believes no page without a body. The SDK already retried a cut object.

**Test.** `CutRepliesTest`.

**Cost.** A failure with no error code, such as a proxy's, is reported after four times as many requests.
