# Tables' owners, smaller packages, and the admin port's server

## The problem

A review of 0.5.0 found that any module wrote any table of the metadata, that four packages had about 70 files each, and that four classes only worked around the JDK's HTTP server.

## Tables

27 tables had several writers, and `PlaintextCopy` had 27 of them. Each writer also worked out the row's key by itself.

| option | verdict |
|---|---|
| Make each table private, with a method for each use | It would move about 300 reads as well, and bring higher layers' rules down into `cluster`. |
| Give writing a type of its own | Tests write rows directly, to stage old and damaged states, and would all need a way round it. |
| **One class writes each, and a test holds that** | Chosen. A row files itself under its own key. `TablesTest` also caps the number of tables. |

This gives a rule about a table one place to go. It adds no rule yet, and removes no table: whoever has a row can still save it.

## Packages

A program moved the classes, and made public exactly those members that the compiler then showed to be used across a boundary. That count is the price of each split.

| package | new packages | made public |
|---|---|---|
| `imports` | `source`, `work`, `admin`, `restore` | 278 |
| `cluster` | `readers`, `time`, `keepers`, `marks`, `topology` | 11 |
| `partitions.replica` | `pages`, `producers`, `retention`, and more of `compaction` | 128 |
| `sealing` | `ids`, `blanks` | 34 |

The new packages still use the ones that they came from, and are used by them. Moving the audit's checks out of `sealing` was tried too. It made 104 more members public, eight of them mutable fields of the hot path, so `sealing` is still large.

## The admin port stays on the JDK's server

We read what a move to Netty would take, and did not build it.

- `OwnSockets` would stay. It reads from the kernel how long a connection has been silent, and the Kafka listener, which is on Netty, uses it for that too.
- `RenewedContext`, `StallWatch` and `Slices` would go, which is 158 lines.
- Handlers block, check the token before they read a body, and stream large answers within a budget. On Netty that needs a bridge from events to blocking streams, with limits on connections, idle time and slow requests written again. We judged it at over 250 lines, all in front of the login.
