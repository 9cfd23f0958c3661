"""Holds the record of whole.py against the promises. Each rule begins with its promise's id."""
import bisect
import collections
import functools
import gc
import sys

import wholelinks
import wholelives
from model import RETRIABLE, load
from wholemodel import FILTERS, KEPT, STREAMS, TABLES, spec

NEVER, RANK = float("inf"), {"none": 0, "held": 1, "accepted": 2, "key-destroyed": 3, "erased-in-part": 4, "erased": 5}
LOSS_ALARMS = {"mismatch", "erasure-held-by-mismatch", "finding", "erasure-held-by-finding", "missing-range", "damaged-range", "unreadable", "erased-key-lives",
               "keys-lost", "replica-contradicted", "transaction-lost", "consumer-wrong-stream", "consumer-missed-type", "scrub-failed", "disk-rolled-back"}
WORK = ("appends", "commits", "events read", "people destroyed singly", "hidden own", "hidden ads", "holds", "exports", "lives ended", "later lives' values read", "linked ids erased", "exports of lists")


def judge(rows):
    by, broken, count = collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
    for kind, *row in rows:
        by[kind].append(row)
    t0 = rows[0][1]

    def fail(rule, at, *case):
        broken[rule].append((round(at - t0, 2), *case))

    def earliest(pairs):
        table = {}
        for key, at in pairs:
            table[key] = min(at, table.get(key, NEVER))
        return table
    sent = {n: (at, txn) for at, n, txn in by["send"]}
    asked_commit, committed = ({txn: at for at, txn in by[k]} for k in ("commit-asked", "commit-done"))
    step, step_asked = (earliest(((s, w), at) for at, s, w in by[k]) for k in ("step", "step-asked"))
    acked = {n: at for at, n, _ in by["ack"]}
    sure = lambda n: committed.get(sent[n][1], NEVER) if sent[n][1] else acked.get(n, NEVER)

    # People: when each value may, and must, be hidden.
    refused = {began for _, began, _, _, status, _ in by["erase-reply"] if 400 <= status < 500 or status == 503}
    asked = earliest(((p, purpose), began) for _, began, people, purpose in by["erase"] if began not in refused for p in people)
    states = [(at, began, *person) for at, began, people in by["shown"] for person in people]
    reached = lambda rank: earliest([*((p, at) for at, _, p, state, *_ in states if RANK[state] >= rank),
                                     *((p, at) for at, _, people, purpose, status, r in by["erase-reply"] if status == 200 and not purpose and RANK[r["state"]] >= rank
                                       for p in people if not (r["held"] and p in ever_held))])
    ever_held = {p for _, _, people, *_ in by["hold"] for p in people}
    accepted, destroyed, in_part, erased = map(reached, (2, 3, 4, 5))
    ads_gone = earliest((people[0], at) for at, _, people, purpose, status, r in by["erase-reply"] if purpose and status == 200 and RANK[r["state"]] >= 3 and not r["held"])
    released = earliest((p, at) for at, people in by["release"] for p in people)
    held = earliest((p, at) for at, _, people, status, r in by["hold"] if status == 200 and r["held"] == len(people) and not r["erasing"] and not r.get("in_part") for p in people)
    tax_held = {people[0] for _, _, people, status, r in by["hold"] if status == 200 and r.get("in_part")}  # Too late for all but what is kept.
    first_ask = lambda p, purpose=None: asked.get((p, purpose), NEVER)

    @functools.cache
    def window(p, purpose):
        whole = first_ask(p)
        may = {None: whole, "ads": min(whole, first_ask(p, "ads")), "tax": whole + (KEPT - 1) * (has_tax.get(p, NEVER) < whole)}[purpose]
        must = {None: destroyed.get(p, NEVER), "ads": min(destroyed.get(p, NEVER), ads_gone.get(p, NEVER)), "tax": erased.get(p, NEVER)}[purpose]
        return max(may, released.get(p, NEVER)) if p in held or purpose == "tax" and p in tax_held else may, must

    # The log: what is at each offset, by everyone's word.
    log, place, seen = collections.defaultdict(dict), {}, {}

    def put(at, stream, partition, offset, n):
        if n not in sent or stream != "copies" and spec(n)[:2] != (stream, partition):
            return fail("A4 invented", at, stream, partition, offset, n)
        if log[stream, partition].setdefault(offset, n) != n:
            fail("A3 diverged", at, stream, partition, offset, n, log[stream, partition][offset])
        if place.setdefault((stream, n), offset) != offset:
            fail("Q11 copied-twice" if stream == "copies" else "A5 stored-twice", at, stream, n, offset, place[stream, n], sent[n][1])
    for at, n, offset in by["ack"]:
        if offset is not None and offset >= 0:
            put(at, *spec(n)[:2], offset, n)
    reads, last = [(at, w, name, s, p, began, first, after, events) for at, w, name, s, p, began, first, after, _, _, events in by["fetched"]], {}
    starts = []
    for at, name, s, p, session, events in by["polled"]:
        if (name, p, session) not in last:
            starts.append((at, name, s, p, session, events[0][0]))
        reads.append((at, "group", name, s, p, max(session, at - 10), last.get((name, p, session), events[0][0]), events[-1][0] + 1, events))
        last[name, p, session] = events[-1][0] + 1
    for at, _, _, s, p, _, _, _, events in reads:
        for offset, n, _, _ in events:
            if log[s, p].get(offset) != n:
                put(at, s, p, offset, n)
            if n in sent and at < seen.get(n, NEVER):
                seen[n] = at
    for n, at in seen.items():
        if sent[n][1] and asked_commit.get(sent[n][1], NEVER) > at:
            fail("Q3 open-or-aborted-read", at, n, sent[n][1])
    good = set(committed) | {sent[n][1] for n in seen if sent[n][1] in asked_commit} | {None}
    live = {key: sorted(o for o, n in table.items() if key[0] == "copies" or sent[n][1] in good) for key, table in log.items()}
    replaced = {}  # From when a later record of its key may have been committed.
    for (s, p), offsets in live.items():
        later, order = {}, {}
        for o in reversed(offsets) if s in STREAMS else ():
            n = log[s, p][o]
            if n > order.get(n // 10**7, NEVER):
                fail("A6 producer-order", sent[n][0], s, p, o, n)
            order[n // 10**7] = n
            if s in TABLES:
                key = spec(n)[3]
                replaced[n] = later.get(key, NEVER)
                later[key] = min(replaced[n], asked_commit[sent[n][1]] if sent[n][1] else sent[n][0])

    # A row that a pass took before its table had a policy was never sealed, so it gave nobody a key.
    migrating = lambda n: step.get((spec(n)[0], "readers"), NEVER)
    outlived = {n for _, _, _, s, _, began, _, _, events in reads if s == "accounts" for _, n, _, _ in events if n in replaced and migrating(n) < began}
    has_tax = earliest((spec(n)[3], sure(n)) for n in sent if spec(n)[2] == "order" and (n in outlived or replaced.get(n, NEVER) >= migrating(n)))
    first_kept = earliest((spec(n)[3], o) for (s, n), o in place.items() if s == "accounts" and spec(n)[4] and sent[n][1] in good and held.get(spec(n)[3], NEVER) < replaced[n])
    expiring = {s: at for at, s in by["expiring"]}

    def gaps(at, name, s, p, first, after, got=()):
        offsets = live.get((s, p), [])
        for o in offsets[bisect.bisect_left(offsets, first):bisect.bisect_left(offsets, after)]:
            if o not in got:
                n = log[s, p][o]
                kind, person = spec(n)[2:4]
                if FILTERS.get(name, kind) != kind or s == "table" and window(person, None)[0] < at:
                    continue
                if expiring.get(s, NEVER) < at and not any(held.get(q, NEVER) < max(expiring[s], sent[n][0]) and at < released.get(q, NEVER) for q in {person, *(f[1] for f in spec(n)[4])}):
                    count["expired gaps"] += 1
                elif expiring.get(s, NEVER) < at and (s, kind) == ("accounts", "no_value") and o < first_kept.get(person, NEVER):
                    count["expired gaps"] += 1  # It names nobody, and may have had no older value to hide.
                elif expiring.get(s, NEVER) < at < replaced.get(n, NEVER):
                    yield "E4 held-event-expired", o, n
                elif replaced.get(n, NEVER) > at:
                    yield "O1 row-missing" if s in TABLES else "B4 filter-missed" if name in FILTERS else "B1 skipped", o, n
                elif ((s, kind) != ("accounts", "no_value") or o > first_kept.get(person, NEVER)) and held.get(person, NEVER) < replaced[n] and at < released.get(person, NEVER):
                    yield "O7 held-version-gone", o, n
                else:
                    count["compacted gaps"] += 1

    backed = lambda where: max(b for e, b, code, _ in by["backup"] if not code and e < next(a for a, w in by["drill"] if w == where))
    restored = {where: {sent[e[1]][1] for r in reads if r[1] == where and r[3] != "copies" for e in r[8] if e[1] in sent} for _, where in by["drill"]}
    sealed = {s: [(at, min([a for a, s2, w in by["step-asked"] if s2 == s and w == "rollback" and a > at] + [NEVER])) for at, s1, w in by["step"] if s1 == s and w == "cutover"] for s in STREAMS}
    for at, where, name, s, p, began, first, after, events in reads:
        offsets = [e[0] for e in events]
        count["events read"] += len(events)
        if any(a >= b for a, b in zip([first - 1, *offsets], offsets)):
            fail("B1 order", at, where, name, s, p, first, offsets[:5])
        for rule, *case in gaps(at, name, s, p, first, after, set(offsets)):
            if where == "drill" and s == "copies":
                continue  # Q11 holds these against the restored offsets.
            if where.startswith("drill") and (txn := sent[case[1]][1]) and txn not in restored["drill"] and committed.get(txn, NEVER) > backed("drill"):
                continue  # It was open when the backup began.
            fail(rule, at, where, name, s, p, *case, "person", spec(case[1])[3], sent[case[1]][1])
        for offset, n, hidden, wrong in events if s != "copies" else ():
            case = where, name, s, p, offset, n
            if wrong or hidden < 0 and name != "archive":
                fail("B2 bytes", at, *case, wrong)
                continue
            if FILTERS.get(name, spec(n)[2]) != spec(n)[2] and step.get((s, "readers"), NEVER) < began:
                fail("B4 filter-extra", at, *case)
            if name == "archive" and where == "main" and hidden >= 0 and any(a < began and at < b for a, b in sealed[s]):
                fail("B5 sealed-reader", at, *case)
            for i, (field, person, purpose) in enumerate(spec(n)[4] or [("key", spec(n)[3], None)] * (s == "table")) if hidden >= 0 else ():
                may, must = window(person, purpose)
                if hidden >> i & 1:
                    count[f"hidden {purpose or 'own'}"] += 1
                    if at < may:
                        fail("E1 held-masked" if person in held else "R2 kept-masked" if purpose == "tax" and may < NEVER else "C2 living-masked", at, *case, field, person, round(may - at, 2))
                elif must < began and step.get((s, "readers"), NEVER) < began:
                    fail("H2 erased-shown" if where.startswith("drill") else "R1 purpose-shown" if purpose else "D2 erased-shown", at, *case, field, person, round(began - must, 3))

    # Whole reads: the last one, and the drill's.
    position = {(where, group): offsets for _, where, group, offsets in by["position"]}
    for where in {w for w, _ in position}:
        mine = [r for r in reads if r[1] == where and r[2] == "probe"]
        at = max(r[0] for r in mine)
        since = NEVER if where == "final" else backed(where)
        got, copies = ({e[1] for r in mine if (r[3] == "copies") == c for e in r[8] if e[1] in sent} for c in (False, True))
        ends = {(s, p): end for _, w, name, s, p, end in by["read-all"] if (w, name) == (where, "probe")}
        inside = lambda n: n in got or place.get((spec(n)[0], n), NEVER) < ends[spec(n)[:2]]  # Its absence below the end is judged above.
        unplaced = lambda n: spec(n)[0] in TABLES and (spec(n)[0], n) not in place
        there = {sent[n][1] for n in got} - {None}
        for n, (_, txn) in sent.items():
            if not inside(n) and not unplaced(n):
                if sure(n) < since:
                    fail({"final": "Q2 commit-lost" if txn else "A2 lost"}.get(where, "H3 backup-missed"), sure(n), where, n, spec(n)[:2], place.get((spec(n)[0], n)), txn, ends[spec(n)[:2]])
                elif txn in there or txn in good - {None} and txn[1] <= position[where, txn[0]][0] if txn else False:
                    fail("Q1 torn" if where == "final" else "Q8 torn", at, n, txn)
        for group in {txn[0] for txn in there}:
            newest, offset = max(t for g, t in there if g == group), position[where, group][0]
            if offset < newest or (group, offset) not in asked_commit:
                fail("Q1 offsets" if where == "final" else "Q8 offsets", at, group, newest, offset)
        for n in got | copies:
            if spec(n)[0] == "events" and spec(n)[2] == "refund" and (place["events", n] < position[where, "copier"][spec(n)[1]]) != (n in copies):
                fail("Q11 inexact-copy", at, where, n, place["events", n], position[where, "copier"])
        for (w, group), offsets in position.items():
            stream = next((r[3] for r in reversed(reads) if r[2] == group), None) if w == where and not group.startswith("teller") else None
            if stream and any(o > ends[stream, p] for p, o in enumerate(offsets)):
                fail("H3 offset-past-end", at, where, group, offsets)
        count[f"{where} events"], count[f"{where} copies"] = len(got), len(copies)
        for began, s, code, _ in by["compacted"] if where == "final" else ():
            for n in got:
                if spec(n)[0] == s and (code or replaced.get(n, NEVER) < NEVER):
                    fail("O3 not-compacted", at, s, n, spec(n)[3], code)
    for at, _, group, offset, began in by["teller-at"]:
        floor = max([t for (g, t), done in committed.items() if g == group and done < began], default=-1001)
        ours = [t for g, t in good - {None} if g == group and asked_commit[g, t] < began]
        if offset < max([floor, *ours]) or offset > 0 and (group, offset) not in asked_commit:
            fail("Q1 offsets", at, group, offset, floor)
    for at, name, s, p, session, first in starts:
        done = max([(a, b, o[p]) for a, g, o, b in by["committed"] if g == name and p in o and a < session], default=(0, 0, 0))
        could = {done[2], *(o[p] for a, g, o in by["commit"] if g == name and p in o and done[1] - 30 < a < at and (a >= done[1] or o[p] > done[2]))}
        if not any(o <= first and not any(gaps(at, name, s, p, o, first)) for o in could):
            fail("B6 resumed-elsewhere", at, name, p, first, sorted(could))

    # States, holds, exports, notices and disks.
    dates, spans = {}, sorted((position_ or 0, RANK[state], began, at, p) for at, began, p, state, _, _, position_, _ in states if position_ and RANK[state] >= 2)
    for at, began, p, state, has_key, is_held, _, kept in states:
        if any(RANK[state] < rank and table.get(p, NEVER) < began for rank, table in enumerate((accepted, destroyed, in_part, erased), 2)):
            fail("D5 state-went-back", at, p, state)
        if RANK[state] >= 2 and at < window(p, None)[0]:
            fail("E1 held-erased" if p in held else "D7 unasked", at, p, state)
        if state == "erased" and at < window(p, "tax")[0]:
            fail("R2 erased-before-date", at, p, round(window(p, "tax")[0] - at, 2))
        if has_key and erased.get(p, NEVER) < began:
            fail("D6 new-key", at, p)
        if not is_held and held.get(p, NEVER) < began and at < released.get(p, NEVER):
            fail("K1 hold-lost", at, p)
        for k in kept:
            if dates.setdefault(p, k["until"]) != k["until"]:
                fail("R13 date-changed", at, p, dates[p], k["until"])
        if by["last-states"] and at > by["last-states"][0][0] and RANK[state] < 4 and (state != "none" or p in accepted):
            fail("E2 request-lost" if p in ever_held else "D5 unfinished", at, p, state)
    soonest = NEVER
    for position_, rank, began, at, p in sorted(spans, key=lambda s: (-s[0], s[1])):
        if rank == 2 and soonest < began:
            fail("D9 out-of-order", at, p, position_)
        soonest = min(soonest, at) if rank > 2 else soonest
    final = {p: state for at, _, p, state, *_ in states if by["last-states"] and at > by["last-states"][0][0]}
    for at, _, people, purpose, status, r in by["erase-reply"]:
        for p in people if status == 200 and not purpose else ():
            if final.get(p) == "none":
                fail("E2 request-lost", at, p)
    for at, began, people, status, r in by["hold"]:
        if people[0] in held and accepted.get(people[0], NEVER) < began:
            fail("E3 late-hold", at, people)
    of = collections.defaultdict(list)
    for n in sent:
        for p in {f[1] for f in spec(n)[4]}:
            of[p].append(n)
    for at, began, p, events, unsearched in by["export"]:
        marks = {mark for *_, found in events for mark in found}
        for who, m in marks:
            if who != p or m // 4 not in sent or window(p, spec(m // 4)[4][m % 4][2])[1] < began:
                fail("D15 export-leak", at, p, who, m // 4)
            elif sent[m // 4][1] and asked_commit.get(sent[m // 4][1], NEVER) > at:
                fail("Q6 export-aborted", at, p, m // 4, sent[m // 4][1])
        for n in of[p]:
            for i, (_, who, purpose) in enumerate(spec(n)[4]):
                if who == p and max(sure(n), step.get((spec(n)[0], "readers"), NEVER)) < began and min(window(p, purpose)[0], expiring.get(spec(n)[0], NEVER), replaced.get(n, 0 if spec(n)[0] in TABLES else NEVER)) > at and (p, n * 4 + i) not in marks:
                    fail("D15 export-missed", at, p, n, spec(n)[:3], purpose, sent[n][1], unsearched)
    notices = collections.Counter(int(row[0]) for _, some in by["notices"] for row in some if row[0] and row[0] not in wholelives.PEOPLE and not row[0].startswith(wholelinks.PREFIX))
    for p in {*notices, *destroyed} if by["end"] else ():
        if p < 10**7 and (notices[p] != 1 or first_ask(p) == NEVER):
            fail("D11 notices", t0, p, notices[p])
    wholelives.judge(by, fail, count)
    wholelinks.judge(by, fail, count)
    for at, name, found in by["scan"]:
        count["values on disks"] += len(found)
        for p, m in found:
            if m // 4 in sent:
                s, purpose = spec(m // 4)[0], spec(m // 4)[4][m % 4][2]
                if not name.startswith("node") or step.get((s, "retire"), NEVER) < at:
                    fail("G8 plaintext-left", at, name, s, m // 4)
                elif step.get((s, "writers"), NEVER) < sent[m // 4][0]:
                    fail("F3 plaintext-written", at, name, s, m // 4)
                elif (erased if purpose == "tax" else in_part).get(p, NEVER) < at:
                    fail("D4 erased-but-on-disk", at, name, s, p, m // 4, purpose, sent[m // 4][1])
    for end, began in by["registry-out"]:
        for n, at in acked.items():
            if began + 6 < sent[n][0] and at < end:
                fail("F1 acked-without-registry", at, n)
        for p, at in destroyed.items():
            if began < first_ask(p) and at < end:
                fail("F2 erased-without-registry", at, p)
    for at, s, report in by["report"]:
        if report["mismatches"] or report["findings"] or any((h["old_count"], h["old_checksum"]) != (h["new_count"], h["new_checksum"]) for h in report["history"]):
            fail("G3 report", at, s, report["history"])
    for (kind, message), at in earliest((tuple(a), at) for at, alarms in by["alarms"] for a in alarms).items():
        count[f"alarm {kind}"] += 1
        if kind in LOSS_ALARMS:
            fail(f"N8 false-alarm {kind}", at, message)
    for kind, rule in {"nack": "A10 gave-up", "final-error": "B9 final-error", "wrong-answer": "K2 wrong-answer", "died": "N4 died", "stuck": "N2 stuck", "fetch-error": "B9 final-error", "unflushed": "N2 stuck"}.items():
        for at, *case in by[kind]:
            if not {"nack": lambda: sent[case[0]][1], "fetch-error": lambda: case[-1] in RETRIABLE, "unflushed": lambda: not case[0]}.get(kind, bool)():
                fail(rule, at, kind, *case)
    count.update({"appends": len(acked), "commits": len(committed), "not committed": len({t for _, t in sent.values()} - good), "faults": len(by["fault"]), "fetches": len(reads),
                  "people destroyed": len(destroyed), "holds": len(held), "exports": len(by["export"])})
    count.update(f"{kind} {str(row[-1]).split(',')[0][-40:]}" for kind in ("client-error", "teller-error", "copier-error") for row in by[kind])
    # A worker whose calls are all refused breaks no other rule, and tests none.
    for at, began, people, _, status, reply in by["erase-reply"]:
        if status in (400, 401, 403, 404):
            fail("run erasure-refused", at, people[:3], status, reply)
    count["people destroyed singly"] = len({people[0] for _, _, people, purpose, status, _ in by["erase-reply"] if status == 200 and len(people) == 1 and not purpose} & destroyed.keys())
    for work in WORK if by["end"] else ():
        if not count[work]:
            fail("run idle", t0, work)
    return broken, count


def main(folder):
    gc.disable()
    broken, count = judge(load(folder))
    print(dict(count))
    for rule, cases in broken.items():
        print("BROKEN", rule, len(cases), *(f"\n    {str(case)[:420]}" for case in cases[:3] + cases[3:][-1:]))
    return bool(broken)


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
