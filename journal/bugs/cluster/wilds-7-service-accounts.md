# wilds-7: a Kubernetes service account can't be a user (open)

**Found by** the tester of cases from public reports (a model).

**How it shows.** `system:serviceaccount:shop:billing` is refused.

**Cause.** `UserAdmin.NAME` allows no colon. No fix has been tried.

**Test.** `testing/bugs/access/wilds-7.py`.
