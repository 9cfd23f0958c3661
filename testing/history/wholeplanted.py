"""planted.py HISTORY [ID...]: spoils a clean record of whole.py in one way at a time, and demands that wholecheck.py names the rule."""
import gc
import sys

from model import load
from wholecheck import judge
from wholemodel import EPOCH, digest, render, spec

gc.disable()
rows = load(sys.argv[1])
rows = [r for i, r in enumerate(rows) if r[0] != "fetched" or r[2] != "main" or i % 8 == 0]  # Fewer reads, for speed.
of = lambda kind, test=lambda r: True: [r for r in rows if r[0] == kind and test(r)]
end, txn, done = rows[-1][1] + 1, {r[2]: r[3] for r in of("send")}, {r[2] for r in of("commit-done")}
offset, asked = {r[2]: r[3] for r in of("ack")}, {r[2] for r in of("commit-asked")}
gone = {p[0] for p in of("shown")[-1][3] if p[1] == "erased"}
pick = lambda test: next(n for n in offset if test(n, *spec(n)[:4]))
plain = pick(lambda n, s, _, kind, p: (s, kind, p % 8, txn[n]) == ("events", "order", 2, None))
message = pick(lambda n, s, _, kind, p: (s, kind, txn[n]) == ("events", "message", None))
dead = pick(lambda n, s, _, kind, p: (s, kind, txn[n]) == ("events", "order", None) and p in gone and p % 8 == 1)
kept = pick(lambda n, s, _, kind, p: (s, kind, p, txn[n]) == ("events", "order", 8, None))
mid = of("release", lambda r: len(r[2]) > 1)[0][1] - 1
inner = pick(lambda n, s, *_: s == "events" and txn[n] in done)
aborted = pick(lambda n, s, _, kind, p: (s, kind) == ("events", "order") and txn[n] and txn[n] not in asked)
row = [e[1] for r in of("fetched", lambda r: r[2:5] == ("final", "probe", "accounts")) for e in r[-1]][-1]
version = [r[2] for r in of("ack", lambda r: r[1] < mid - 30 and not txn[r[2]] and spec(r[2])[::3] == ("table", 8))][-2]
copy = next(e[1] for e in of("fetched", lambda r: r[2:5] == ("final", "probe", "copies"))[0][-1] if spec(e[1])[2] == "refund")
first_ask = of("erase-reply", lambda r: r[3] == [spec(dead)[3]])[0][2]


def read(n, hidden=0, wrong=None, at=end, name="probe", where="main", place=None, empty=False, like=None):
    o = offset[n] if place is None else place
    return rows + [("fetched", at, where, name, *spec(like or n)[:2], at - 0.001, o, o + 1, 0, 0, [(o, n, hidden, wrong)] * (not empty))]


def without(n, where, stream=None):
    return [(*r[:-1], [e for e in r[-1] if e[1] != n]) if r[0] == "fetched" and r[2] == where and stream in (None, r[4]) else r for r in rows]


def extra(txn, at=end):  # An acknowledged event that no read has.
    return rows + [("send", at - 0.5, 99 * 10**7, txn), ("ack", at, 99 * 10**7, 10**6)]


shown = lambda p, state, at=end, key=False, held=False, place=None, kept=(): rows + [("shown", at, at - 0.001, [(p, state, key, held, place, list(kept))])]
export = lambda p, marks: rows + [("export", end, end - 0.1, p, [("events", 0, 0, marks)], [])]
PLANTS = {
    "A2 lost": lambda: extra(None), "Q2 commit-lost": lambda: extra(txn[inner]), "H3 backup-missed": lambda: extra(None, rows[0][1] + 1),
    "A3 diverged": lambda: read(plain, place=offset[plain] + 1), "A4 invented": lambda: read(98 * 10**7, place=5), "A5 stored-twice": lambda: read(plain, place=10**6),
    "A6 producer-order": lambda: read(plain, place=10**6), "B1 skipped": lambda: without(inner, "drill"), "B2 bytes": lambda: read(plain, 0, digest(0, EPOCH + plain, b"x", *render(plain)[1:])[3]),
    "B1 order": lambda: rows + [(*(r := of("fetched", lambda r: len(r[-1]) > 1)[0])[:-1], r[-1][::-1])],
    "B4 filter-missed": lambda: read(message, name="sieve", empty=True), "B4 filter-extra": lambda: read(plain, name="sieve"), "B5 sealed-reader": lambda: read(plain, name="archive"),
    "B6 resumed-elsewhere": lambda: rows + [("polled", end, *(r := of("polled", lambda r: r[2] == "billing")[0])[2:5], end - 0.1, r[-1])],
    "C2 living-masked": lambda: read(plain, 1), "D2 erased-shown": lambda: read(dead, 6), "R1 purpose-shown": lambda: read(dead, 3), "H2 erased-shown": lambda: read(dead, where="drill-probe"),
    "R2 kept-masked": lambda: read(dead, 7, at=first_ask + 10), "R2 erased-before-date": lambda: shown(spec(dead)[3], "erased", first_ask + 10),
    "R13 date-changed": lambda: shown(spec(dead)[3], "erased", kept=[{"until": "a"}, {"until": "b"}]),
    "E1 held-masked": lambda: read(kept, 1, at=mid), "E1 held-erased": lambda: shown(8, "accepted", mid), "K1 hold-lost": lambda: shown(8, "held", mid), "E2 request-lost": lambda: shown(8, "held"),
    "E4 held-event-expired": lambda: read(kept, at=mid, empty=True) + [("expiring", mid - 1, "events")],
    "E3 late-hold": lambda: rows + [("hold", end, end - 0.1, [spec(dead)[3]], 200, {"held": 1, "erasing": 0})],
    "D5 state-went-back": lambda: shown(spec(dead)[3], "key-destroyed"), "D6 new-key": lambda: shown(spec(dead)[3], "erased", key=True), "D7 unasked": lambda: shown(2, "accepted"),
    "D9 out-of-order": lambda: shown(spec(dead)[3], "accepted", place=1), "D11 notices": lambda: rows + of("notices")[:1],
    "D15 export-leak": lambda: export(2, [(10, plain * 4)]), "D15 export-missed": lambda: export(spec(plain)[3], []), "Q6 export-aborted": lambda: [(*r[:2], 0, *r[3:]) if r[0] == "export" else r for r in export(spec(aborted)[3], [(spec(aborted)[3], aborted * 4)])],
    "O1 row-missing": lambda: without(row, "final"), "O7 held-version-gone": lambda: read(version, at=mid, empty=True), "O3 not-compacted": lambda: read(version, where="final"),
    "Q3 open-or-aborted-read": lambda: read(aborted), "Q1 offsets": lambda: rows + [("teller-at", end, "main", "teller-5", 1, end - 0.1)], "Q8 offsets": lambda: rows + [("position", end, "drill", "teller-5", [1])],
    "Q8 torn": lambda: rows + [("position", end, "drill", "teller-5", [max(t for g, t in done if g == "teller-5")])], "Q11 inexact-copy": lambda: without(copy, "final", "copies"),
    "Q11 copied-twice": lambda: rows + [("fetched", end, "main", "probe", "copies", 0, end, 10**6, 10**6 + 1, 0, 0, [(10**6, copy, 0, None)])],
    "H3 offset-past-end": lambda: rows + [("position", end, "drill", "billing", [10**6, 0])],
    "G8 plaintext-left": lambda: rows + [("scan", end, "node-1", [(2, plain * 4)])],
    "D4 erased-but-on-disk": lambda: [r for r in rows if (r[0], r[-1]) != ("step", "retire")] + [("scan", end, "node-1", [(spec(dead)[3], dead * 4)])],
    "F3 plaintext-written": lambda: rows + [("scan", rows[0][1], "node-1", [(8, version * 4)] * bool(spec(version)[4]) + [(2, r[2] * 4) for r in of("send")[-20:] if spec(r[2])[4]])],
    "F1 acked-without-registry": lambda: rows + [("registry-out", end, rows[0][1])], "F2 erased-without-registry": lambda: rows + [("registry-out", end, rows[0][1])],
    "G3 report": lambda: rows + [("report", end, "events", {"mismatches": [1], "history": []})], "N8 false-alarm mismatch": lambda: rows + [("alarms", end, [("mismatch", "")])],
    "V1 ended-life-shown": lambda: rows + [("life-read", end, "final", end - 0.1, [r[4] for r in of("life-wrote")], 0)],
    "V2 present-life-missed": lambda: rows + [("life-read", (at := of("life-wrote")[0][1]), "main", at, [], 10**6)],
    "V3 old-request-taken": lambda: rows + [("life-old-request", end, "Ada", 200)],
    "W1 other-id-shown": lambda: rows + [("link-read", end, "final", end - 0.1, of("link-ended")[0][2], {})],
    "W2 bystander-erased": lambda: rows + [("link-read", end, "final", end - 0.1, [], {0: 10**6, 1: 10**6})],
    "W3 wrong-export": lambda: rows + [("link-export", end, end - 0.1, {"link-0-shared-mail": ["link-0-shared-mail"]})],
    "run erasure-refused": lambda: rows + [("erase-reply", end, end - 0.1, [2], None, 400, {})], "run idle": lambda: [r for r in rows if r[0] != "link-ended"],
    "V4 notices": lambda: rows + [("notices", end, [("Ada", None, None, 1, None, False)])],
    "A10 gave-up": lambda: rows + [("nack", end, plain, "X")], "B9 final-error": lambda: rows + [("fetch-error", end, 1)], "N4 died": lambda: rows + [("died", end)]}
PLANTS = {rule: plant for rule, plant in PLANTS.items() if rule.split()[0] in sys.argv[2:] or not sys.argv[2:]}
clean, missed = judge(rows)[0], []
for rule, plant in PLANTS.items():
    if len(judge(plant())[0].get(rule, ())) <= len(clean.get(rule, ())):
        missed.append(rule)
    gc.collect()
print(f"{len(PLANTS) - len(missed)} of {len(PLANTS)} plants caught. Missed: {missed}. Broken beforehand: {list(clean)}")
sys.exit(bool(missed))
