# Operators sign on

**The problem.** The admin API took only the cluster's own tokens, which never expired and were shared, so the audit trail said `admin` for everyone.

## Where a person's rights live

Every handler gets its caller as one string, and some ask later what that caller may do. These were weighed, and only the last was built:

| option | |
|---|---|
| Write a user for each person as she signs in | A sign-in needs the controller, her row outlives her job, and someone called `admin` at the issuer meets the real one. |
| Keep her groups on the node, by her name | Two tokens of one person race, and the names still collide. |
| Pass a record in place of the string | It changes every handler, and several stored commands. |
| **Put the groups in the string:** `ada@shop.example · group:ops` | Nothing is stored, and the trail says by what right she acted. No user's name can have the dot. |

A group is a row in the users' table with no secrets. So revoking from it is enforced on cut-off nodes and outlives a recovery, by the code that does that for users. The price is a check wherever a name logs in: no password, certificate or token may name a group.

Anything that is bound to its caller, such as the resuming of an export, is bound to her granted groups too. If they change, it starts again.

## Which flows

The command uses the device flow, since it mostly runs over SSH, where no browser can be sent back to it. The console uses the code flow with PKCE. Both talk to the issuer themselves, so no node sees a refresh token or makes a request for a stranger. Both present the ID token, as Kubernetes does, since access tokens are often opaque.

An issuer is added for Kafka or for the admin API, never both at once. Otherwise letting people in would also let whoever is called `billing` at the issuer write as that application.

## One token never expires

With the issuer down and every administrator's token expired, nothing could let anyone in. So the rule that keeps the last administrator now counts only those with a lasting token.

## What is left

It was tried against one issuer, `oidc-provider`, and no commercial one. Groups in nested claims, and issuers that demand a client's secret, are not supported.
