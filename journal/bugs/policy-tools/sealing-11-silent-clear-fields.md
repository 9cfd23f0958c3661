# sealing-11: drafts listed personal fields as clear, with nothing under `unsure`

**Found by** the reviewer of sealing (a model).

**How it showed.** Drafts left clear a phone number, a birthday, `hiv_status`, `government_id`, `referrer_name`, Debezium's old key, and gzip in Avro bytes.

**Cause and fix.**

| field | cause | now |
|---|---|---|
| A number or date in events that name nobody | Only text was doubted. | It is doubted, unless its name says that it is an amount or a time, or it has few values. |
| A code or id | Its last word decided. | If the rest of its name is unknown, a code that stays with a person is sealed as theirs. With one event a person, a code or id is doubted. |
| `referrer_name` | A referrer was always a page. | One with a name is not. |
| A header of Debezium's that holds JSON | Addresses were counted only in the header's own text. | It is unreadable. |
| Bytes | Their spelling looked like a made-up id. | More than 16 bytes are unreadable. |

**Tests.** The first five of `DraftTest`.

**Cost.** Some drafts have more guesses to settle.
