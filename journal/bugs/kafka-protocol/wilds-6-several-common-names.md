# wilds-6: a certificate with Active Directory's usual subject can't log in (open)

**Found by** the tester of cases from public reports (a model).

**How it shows.** `CN=billing,CN=Users,DC=corp,DC=example` loses its connection.

**Cause.** `Certificates.commonName` demands exactly one `CN`. No fix has been tried.

**Test.** `testing/bugs/access/wilds-6.py`.
