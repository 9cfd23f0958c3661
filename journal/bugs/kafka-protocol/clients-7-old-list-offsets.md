# clients-7: a seek by time failed for good in kafka-python

**Found by** the tester of stock clients (a model).

**How it showed.** A search that met damage gave `UnknownError`.

**Cause.** Error 78 was sent in versions from before it existed.

**Fix.** Below version 5 the error is 6, which those clients retry.

**Test.** `FetchApiTest`.

**Cost.** Nothing that was measured.
