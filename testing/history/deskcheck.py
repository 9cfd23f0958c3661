"""Holds the back office's history (office.py, desk.py) against the promises. Each rule starts with its promise's id."""
import collections
import re
import sys

from model import STATES, load

NEVER, NOT_WRITTEN = float("inf"), (2, 6, 10, 19, 32, 56, 87)
STEPS = ("readers", "writers", "backfill", "cutover", "retire")
OFFICERS = re.compile("eras|hold |quarantine (assign|destroy)|(copy|keeper) write-off|migrate retire|scrub-failed|late-writes|ledger-large|controller-unreachable")
BACKUP_REFUSED = re.compile(r"Stream 'old\d+' has events that its policy can't attribute|There is no stream 'temp'")  # `migrator` and `remaker` cause these.
UNAVAILABLE = re.compile("is not available|No node answers|Try again")
QUARANTINED = ("stray", "odd", "torn")
Event = collections.namedtuple("Event", "sent stream partition kind people flaw")
# A broken rule, with the kind of case, that an open bug explains. It still counts as broken.
KNOWN = {}


class Op:
    """An admin request. One with no sure answer may take effect at any later time."""

    def __init__(self, began, path, about):
        self.began, self.path, self.about, self.ended, self.status, self.reply = began, path, about, NEVER, 0, {}

    done = property(lambda self: self.status == 200)
    refused = property(lambda self: self.status in (400, 401, 403, 404, 409, 503))
    over = property(lambda self: self.ended if self.done or self.refused else NEVER)

    def __getitem__(self, name):
        return self.about.get(name)


class Checker:
    def __init__(self, rows):
        self.rows, self.broken, self.counts = collections.defaultdict(list), collections.defaultdict(list), collections.Counter()
        for row in rows:
            self.rows[row[0]].append(row[1:])
        self.rows["sweep"] += [(*row, "loading") for row in self.rows["early-sweep"] if row[-1]]  # A drill that is loading looks empty.
        self.zero, self.secure = rows[0][1], any(secure for _, secure in self.rows["cluster"])
        ops, self.ops, self.by = {}, collections.defaultdict(list), collections.defaultdict(list)
        for at, number, path, about in self.rows["op"]:
            ops[number] = op = Op(at, path, about)
            self.ops[path].append(op)
            for key in ("person", "stream", "event"):
                self.by[path, key, op[key]].append(op)
        for at, number, status, reply in self.rows["op-end"]:
            ops[number].ended, ops[number].status, ops[number].reply = at, status, reply
        self.events = {n: Event(at, *rest, flaw) for at, events, flaw in self.rows["put"] for n, *rest in events}
        self.acked = {n: (at, offset + i) for at, ns, error, offset in self.rows["put-end"] if not error for i, n in enumerate(ns)}
        self.errors = {n: error for _, ns, error, _ in self.rows["put-end"] for n in ns}
        self.inside = collections.defaultdict(list)
        for n in self.acked:
            self.inside[self.events[n].stream, self.events[n].partition].append(n)
        self.backups = {found: (began, at) for at, began, found, _ in self.rows["backup"] if found}
        self.states = [(op, op.reply["state"]) for op in self.ops["erase"] if op.done]
        self.states += [(op, op.reply["people"][0]["state"]) for op in self.ops["erasure/show"] if op.done]
        self.asked, self.destroyed, self.erased = (collections.defaultdict(lambda: NEVER) for _ in range(3))
        for op in self.ops["erase"]:
            self.asked[op["person"]] = min(self.asked[op["person"]], NEVER if op.refused else op.began)
        for op, state in self.states:
            for table in [self.destroyed, self.erased][:max(0, STATES.index(state) - 2)]:
                table[op["person"]] = min(table[op["person"]], op.ended)
        self.holds, self.too_late = collections.defaultdict(list), set()
        for rule in (self.holding, self.sweeps, self.deletions, self.exports, self.erasures, self.migrations, self.imports, self.outages, self.failed_backups, self.others):
            rule()

    def fail(self, rule, case, at, *what):
        self.broken[rule, case].append((round(at - self.zero, 2), *what))

    def forms_asked(self):
        return sorted({(op["person"], op["form"]) for op in self.ops["erase"] if op.done})

    @staticmethod
    def spelling(person):
        return "spellings" if 2 * 10**6 <= person < 3 * 10**6 else ""

    def holding(self):
        """Each acknowledged hold lasts until a release of that form and reference may have come."""
        for op in self.ops["hold/add"]:
            person = op["person"]
            if not op.done:
                continue
            self.counts["holds placed" if op.reply["held"] else "holds too late"] += 1
            accepted = [o.ended for o, state in self.states if o["person"] == person and state in STATES[2:]]
            if op.reply["held"] and min(accepted, default=NEVER) < op.began:
                self.fail("E3 late-hold", self.case_of(person), op.ended, person, op["form"])
            elif op.reply["held"]:
                ends = [o.began for o in self.by["hold/release", "person", person]
                        if not o.refused and o.over > op.began and o["ref"] == op["ref"] and self.same(o["form"], op["form"])]
                if self.case_of(person) and self.asked[person] < op.ended and not any(a <= self.asked[person] and op.ended < b for a, b in self.holds[person]):
                    continue  # Another form's erasure may have gone ahead, which E3 judges.
                self.holds[person].append((op.ended, min(ends, default=NEVER)))

    @staticmethod
    def same(a, b):
        """Whether releasing one form may lift the other's hold. Only letter case, outside a UUID, tells two forms apart."""
        return a == b or "@" not in a

    def case_of(self, person):
        forms = {op["form"] for path in ("erase", "hold/add") for op in self.by[path, "person", person]}
        return self.spelling(person) or ("17 and 17.0" if any(f.endswith(".0") for f in forms) else "")

    def held(self, person, began, ended):
        return any(a < began and ended < b for a, b in self.holds.get(person, ()))

    def owners(self, n, at, surely=True):
        """Whom the event names, with those to whom it was surely (or possibly) assigned by then."""
        assigned = [op for op in self.by.get(("quarantine/assign", "event", n), ()) if (op.done and op.ended < at if surely else not op.refused and op.began < at)]
        return (*self.events[n].people, *(assigned[0]["people"] if assigned else ())), bool(assigned)

    def may_be_deleted(self, n, at):
        event, offset = self.events[n], self.acked[n][1]
        name = event.stream.split("#")[0]
        return any(not op.refused and op.began < at and op["partition"] == event.partition and op["offset"] > offset
                   for op in self.by.get(("stream/trim", "stream", event.stream), ())) or name == "temp" and any(
            not op.refused and op.began < at and (op["stream"] == event.stream or op.over == NEVER and op.began < event.sent) for op in self.ops["stream/delete"])

    def masking_from(self, stream):
        if not stream.startswith("old"):
            return 0
        return min((op.ended for op in self.by["migrate/status", "stream", stream] if op.done and (op.reply["step"], op.reply["state"]) == ("readers", "done")), default=NEVER)

    def sweeps(self):
        log, places, self.seen = {}, {}, collections.defaultdict(list)
        masking = {stream: self.masking_from(stream) for stream in {e.stream for e in self.events.values()}}
        amended = {stream: at for at, stream in self.rows["amended"]}
        for at, began, reader, stream, partition, whole, events, *loading in self.rows["sweep"]:
            drill = reader.startswith("drill")
            since, until = self.backups[reader.split()[1]] if drill else (began, at)  # The moment that it shows lies between these.
            wanted = "pair" if reader == "pairs" else reader if reader.startswith("late") else None
            self.counts["events read in drills" if drill else "events read through a filter" if wanted else "events read"] += len(events)
            trimmed = max((op["offset"] for op in self.by["stream/trim", "stream", stream] if op.done and op.ended < since and op["partition"] == partition), default=0)
            if [e[0] for e in events] != sorted({e[0] for e in events}):
                self.fail("B1 order", "", at, reader, stream, partition)
            for offset, n, shown in events:
                if not (event := self.events.get(n)) or (event.stream, event.partition) != (stream, partition):
                    self.fail("A4 invented", "", at, reader, stream, partition, offset, n)
                    continue
                flawed = event.flaw and self.errors.get(event.flaw[1], 6) not in (3, 6)  # A node doesn't look into a batch that it doesn't lead.
                if flawed or self.errors.get(n) in NOT_WRITTEN:
                    self.fail("A9 part-written" if flawed else "A8 refused-but-written", "", at, n, event.flaw, self.errors.get(n))
                if log.setdefault((stream, partition, offset), n) != n or places.setdefault(n, offset) != offset or self.acked.get(n, (0, offset))[1] != offset:
                    self.fail("A3 diverged", "", at, reader, stream, partition, offset, n)
                if wanted and event.kind != wanted:
                    self.fail("B4 filter-extra", "", at, reader, n, event.kind)
                if offset < trimmed and not any(self.by["hold/add", "person", p] for p in event.people):
                    self.fail("B11 trimmed-served", "drill" * drill, at, reader, stream, partition, offset)
                if event.kind in QUARANTINED:
                    self.quarantined(at, began, since, reader, drill, n, bool(shown))
                    continue
                case = ", ".join(w for w in ("gift" * event.kind.startswith("gift"), "drill" * drill) if w)
                for person in event.people:
                    if person in shown:
                        if self.destroyed[person] < began > masking[stream] and (event.kind != "refund" or amended.get(stream, NEVER) + 10 < began):
                            self.fail("D2 erased-shown", case or self.case_of(person), at, reader, stream, n, person)
                    elif self.asked[person] > at:
                        self.fail("C2 living-masked", case, at, reader, stream, n, person)
                    elif any(at < b for _, b in self.holds.get(person, ())):
                        self.fail("E1 held-masked", self.case_of(person), at, reader, stream, n, person)
                    else:
                        self.counts["masked values read"] += 1
                if not drill and any(p in self.holds for p in event.people):
                    self.seen[n].append(began)
            got = {n for _, n, _ in events}
            for n in self.inside[stream, partition] if whole else ():
                if n not in got and self.acked[n][0] < since and wanted in (None, self.events[n].kind):
                    if not self.may_be_deleted(n, until):
                        rule = "H6 half-loaded" if loading else "H3 backup-missed" if drill else "B4 filter-missed" if wanted else "A2 lost"
                        self.fail(rule, "amended type" * reader.startswith("late"), at, reader, stream, partition, self.acked[n][1], n)
                    elif not drill:
                        self.kept(n, at, "")

    def kept(self, n, at, case):
        """It is gone by then. It was there, by an append or a read, after a hold that still stands."""
        for person in self.owners(n, at)[0]:
            if any(self.held(person, there, at) for there in (self.events[n].sent, *self.seen[n])):
                self.fail("E5 held-event-deleted", case, at, self.events[n].stream, n, person)

    def quarantined(self, at, began, since, reader, drill, n, opened):
        event, (owners, assigned), (maybe, perhaps) = self.events[n], self.owners(n, since), self.owners(n, at, False)
        self.counts["quarantined events read"] += 1
        self.seen[n] += [began] * (not drill)
        destroys = [op for op in self.ops["quarantine/destroy"] if op["stream"] == event.stream and not op.refused and op.began < at and op.over > event.sent]
        learnt = event.kind == "odd" and any(event.sent < op.began < at for op in self.by["migrate/readers", "stream", event.stream])
        case = "type learnt" if learnt and opened else "drill" if drill else "just assigned" * (assigned and not self.owners(n, began - 4)[1])
        if opened and any(self.destroyed[p] < began for p in owners):
            self.fail("G12 assigned-shown", case, at, reader, n, owners)
        elif opened and self.secure and reader != "trusted" and not perhaps:
            self.fail("G12 opened-without-grant", "", at, reader, n)
        elif opened and not perhaps and any(op.done and self.acked.get(n, (NEVER,))[0] < op.began and op.ended < began for op in destroys):
            self.fail("G12 destroyed-shown", "drill" * drill, at, reader, n)
        elif not opened and all(self.asked[p] > at for p in maybe):
            if assigned:
                self.fail("G12 assigned-lost", case, at, reader, n, owners)
            elif reader == "trusted" and self.secure and not destroys:
                self.fail("G9 quarantined-lost", "", at, n)
            elif not perhaps and any(self.held(p, op.began, at) for p in owners for op in destroys if op.done and op.ended < began):
                self.fail("E5 held-event-deleted", "quarantine destroy", at, event.stream, n, owners)

    def deletions(self):
        for path in ("stream/delete", "stream/trim", "quarantine/destroy"):
            self.counts.update(f"{path} answered {op.status}" for op in self.ops[path])
        for op in self.ops["stream/delete"]:
            for n in [n for p in range(2) for n in self.inside[op["stream"], p] if op.done and self.acked[n][0] < op.began]:
                self.kept(n, op.ended, "assigned, stream delete" if self.owners(n, op.began)[1] else "stream delete")
        for op in self.ops["stream/delete"]:
            earlier = [o for o in self.ops["stream/delete"] if o.began < op.began and (o["stream"] == op["stream"] or o.over == NEVER)]
            if op.status == 404 and earlier and all(o.refused for o in earlier):
                self.fail("K2 refused-but-done", op.path, op.ended, op["stream"], [o.status for o in earlier])
        for op in self.ops["quarantine/destroy"]:
            if op.done and op["override"] is False and op.reply["keys_destroyed"] and any(self.held(p, op.began, op.ended) for p in self.holds):
                self.fail("E5 no-override-needed", "", op.ended)
        for at, stream, offsets in self.rows["inherited"]:
            if offsets:
                self.fail("B6 inherited-offsets", "", at, stream, offsets)
        followed = {n: at for at, ns in self.rows["followed"] for n in ns}
        for (stream, _), ns in self.inside.items():
            if stream.startswith("temp") and (later := [n for n in ns if n in followed]):
                if missed := [n for n in ns if n not in followed and self.acked[n][1] < self.acked[later[-1]][1]]:
                    self.fail("B1 follower-missed", "", followed[later[-1]], stream, len(missed))

    def exports(self):
        about, strays = collections.defaultdict(list), [n for n in self.acked if (self.events[n].stream, self.events[n].kind) == ("junk", "stray")]
        for n in self.acked:
            for person in self.owners(n, NEVER)[0]:
                about[person].append(n)
        for at, began, person, form, events, unsearchable, *unattributed in self.rows["export"]:
            self.counts["exports"] += 1
            nobodys = [n for n in strays if self.acked[n][0] < began and not self.owners(n, at, False)[1]
                       and not any(not op.refused and op.began < at and op.over > self.events[n].sent for op in self.by["quarantine/destroy", "stream", "junk"])]
            if unattributed and unattributed[0] < len(nobodys):
                self.fail("D15 export-silent", "quarantined", at, form, nobodys)
            got = dict(events)
            for n, shown in events:
                if n not in self.events or person not in self.owners(n, at, False)[0]:
                    self.fail("D15 export-stranger", "", at, person, n)
                elif self.events[n].kind not in QUARANTINED:
                    if set(shown) - {person}:
                        self.fail("D15 export-leak", "", at, person, n, shown)
                    if shown and self.destroyed[person] < began:
                        self.fail("D2 erased-shown", "export", at, person, n)
                    if not shown and self.asked[person] > at:
                        self.fail("D15 export-masked", "", at, person, n)
            for n in about[person] if self.asked[person] > at else ():
                event = self.events[n]
                if n not in got and self.acked[n][0] < began and person in self.owners(n, began)[0] and not self.may_be_deleted(n, at) \
                        and event.stream not in unsearchable and (event.kind != "torn" or self.owners(n, began)[1]) \
                        and all(self.asked[p] > at for p in self.owners(n, at, False)[0] if event.kind in QUARANTINED):
                    self.fail("D15 export-missed", "gift" if event.kind.startswith("gift") else "type learnt" if event.kind == "odd" else "17.0" * form.endswith(".0"), at, form, event.stream, n, event.kind)
        for at, count in self.rows["exports-audited"]:
            if count < len(self.rows["export"]):
                self.fail("K3 export-unaudited", "", at, count)

    def erasures(self):
        quiet, best = min((at for at, in self.rows["quiet"]), default=NEVER), collections.defaultdict(list)
        for op, state in self.states:
            best[op["person"], op["form"]].append((op.ended, STATES.index(state)))
        for op, state in self.states:
            person, rank = op["person"], STATES.index(state)
            if rank >= 2 and self.asked[person] > op.ended and not any(person in row[2] for row in self.rows["bad-list"]):
                self.fail("D7 unasked-erasure", "", op.ended, person)
            if rank >= 2 and any(op.ended < b for _, b in self.holds.get(person, ())):
                self.fail("E1 held-erased", self.case_of(person), op.ended, person, op["form"], state)
            if any(at < op.began and max(rank, 1) < before for at, before in best[person, op["form"]]):
                self.fail("D5 state-went-back", self.case_of(person), op.ended, person, op["form"], state)
            if op.began > quiet and state != "erased" and all(o.done or o.refused for o in self.by["hold/add", "person", person]):
                self.fail("E2 unfinished", self.case_of(person), op.ended, person, op["form"], state)
        for op in self.ops["erasure/list"]:
            ranks = [STATES.index(row["state"]) for row in op.reply["erasures"]] if op.done else []
            self.counts["lists of erasures"] += op.done
            if ranks != sorted(ranks, reverse=True):
                self.fail("D9 out-of-order", "list", op.ended)
        placed = sorted((op.reply["people"][0]["position"], op.began, op.ended, STATES.index(s)) for op, s in self.states if op.path != "erase" and s in STATES[2:])
        first = dict.fromkeys(range(5), NEVER)  # When any later position was first seen in each state.
        for position, began, ended, rank in reversed(placed):
            if any(first[higher] < began for higher in range(rank + 1, 5)):
                self.fail("D9 out-of-order", "show", ended, position)
            first[rank] = min(first[rank], ended)
        for op in self.ops["erasure/receipts"]:
            if op.done and op.reply["receipts"]:
                self.counts["receipts"] += 1
                if self.asked[op["person"]] > op.ended or any(op.ended < b for _, b in self.holds.get(op["person"], ())):
                    self.fail("E6 early-receipt", self.case_of(op["person"]), op.ended, op["person"])
        for op in self.ops["erase/dry-run"]:
            if op.done and not op.reply["other_case"]:
                self.fail("D12 other-form-unnoticed", "", op.ended)
        for at, line, people, code in self.rows["bad-list"]:
            self.counts["mangled lists"] += 1
            if not code or any(op["person"] in people and state != "none" for op, state in self.states):
                self.fail("D16 list-taken", line, at, people)
        # Each of these holds up whoever is first asked for within it.
        blocks = [("quarantine", at, min((op.began for op in self.ops["quarantine/destroy"] if op["stream"] == self.events[n].stream and not op.refused
                                          and op.over > self.events[n].sent), default=NEVER))
                  for n, (at, _) in self.acked.items() if self.events[n].kind == "stray" and self.events[n].stream == "junk"]
        blocks += [("finding", at, min((op.began for op in self.by["policy/apply", "stream", self.events[n].stream]), default=NEVER))
                   for n, (at, _) in self.acked.items() if self.events[n].kind == "refund"]
        blocks += [("import", at, min((op.began for op in self.by["copy/write-off", "stream", copy]), default=NEVER)) for at, copy in self.rows["import-began"]]
        for person, at in self.erased.items():
            for what in {what for what, began, ended in blocks if began < self.asked[person] and at < ended}:
                self.fail("D13 erased-early", what, at, person)
        self.counts["people erased"] = sum(at < NEVER for at in self.erased.values())

    def migrations(self):
        for rank, word in enumerate(STEPS):
            for op in self.ops[f"migrate/{word}"]:
                self.counts["steps tried too early"] += bool(op["early"])
                # An early request with no answer may have been carried out later, when its turn had come.
                unsure = any(o.over == NEVER for w in STEPS for o in self.by[f"migrate/{w}", "stream", op["stream"]] if o["early"] and o.began < op.began)
                if op.done and (op["early"] or op["unmoved"]) and not unsure:
                    self.fail("G7 retired-early" if word == "retire" else "G2 step-early", "", op.ended, op["stream"], word)
        for op in self.ops["migrate/status"]:
            if op.done and op["stream"].startswith("old") and op.reply["step"] != "none":
                rank = STEPS.index(op.reply["step"])
                if (rank > 2 or (rank, op.reply["state"]) == (2, "done")) and not any(o.began < op.ended for o in self.by["policy/apply", "stream", op["stream"]]):
                    self.fail("G9 finding-passed", "", op.ended, op["stream"])
            if op.done and op["stream"].startswith("old"):
                rank = ("none", *STEPS).index(op.reply["step"])
                if any(o.done and o.ended < op.began for word in STEPS[rank:] for o in self.by[f"migrate/{word}", "stream", op["stream"]]):
                    self.fail("G2 step-forgotten", "", op.ended, op["stream"], op.reply["step"])
        self.counts["small migrations"] = len({op["stream"] for op in self.ops["migrate/retire"] if op.done})
        for at, began, stream, raised in self.rows["stall"]:
            self.counts["stalls"] += 1
            if not raised:
                self.fail("G5 stall-unnoticed", "", at, stream)

    def imports(self):
        copied = {(stream, p): events for _, _, _, stream, p, whole, events in self.rows["import-sweep"] if whole}
        for at, source, copy, position, moved, alarmed, retained in self.rows["imported"]:
            self.counts["imports"] += 1
            promoted = min(op.began for op in self.by["stream/promote", "stream", copy])
            for p in range(2):
                got = {offset: (n, shown) for offset, n, shown in copied[copy, p]}
                wrong = [n for n in self.inside[source, p] if self.acked[n][0] < promoted and got.get(self.acked[n][1]) != (n, self.events[n].people)]
                if wrong := wrong + [n for n, _ in got.values() if n not in self.events or self.events[n][1:3] != (source, p)]:
                    self.fail("L1 import-differs", "", at, copy, p, wrong[:5])
            for rule, right in {"L3 group-moved-wrong": position == moved, "L5 source-written-unnoticed": alarmed, "L6 retention-dropped": retained}.items():
                if not right:
                    self.fail(rule, "", at, copy, position, moved)
        for n, (at, _) in self.acked.items():
            if self.events[n].stream.startswith("copy"):
                self.fail("L4 append-before-promotion", "", at, n)

    def outages(self):
        for end, began, fault, nodes, up in self.rows["outage"]:
            beats = collections.defaultdict(list)
            for at, start, kind, detail in self.rows["beat"]:
                if began + 6 < start and at < end:
                    beats[kind].append(detail)
            needed = {"kill_keepers": ["commit", "read"], "freeze_keepers": ["commit", "read"], "kill_controllers": ["append"] * bool(up), "full_node": ["append"]}
            for kind in needed.get(fault, ()):
                self.counts[f"judged in {fault}"] += 1
                if not beats[kind]:
                    self.fail("N6 full-stalls" if fault == "full_node" else "J6 clients-stop" if self.secure else "F6 outage-stalls", "", end, fault, kind)
            if fault in ("cut_leader", "cut_controller+keeper") and self.secure:
                self.counts["judged in a cut"] += 1
                if set(nodes) & set(beats["served"]):
                    self.fail("J6 served-alone", "", end, fault, nodes)
            if fault == "full_node" and ("disk-full" not in up or any(node not in nodes for _, node in beats["error 56"]) or any(node in nodes for _, node in beats["append"])):
                self.fail("N6 wrong-node-refuses", "", end, up)

    def failed_backups(self) -> None:
        """One may fail for what another worker did to a stream, or as unavailable while two log nodes or two keepers fail."""
        outages = [(at, min((when for when, _ in self.rows["mended"] if when > at), default=NEVER)) for at, _, names in self.rows["fault"]
                   if any(sum(bool(re.fullmatch(rf"{role}-\d+", str(name))) for name in names) > 1 for role in ("node", "keeper"))]
        for at, began, found, output in self.rows["backup"]:
            if found:
                self.counts["backups"] += 1
            elif BACKUP_REFUSED.search(output):
                self.counts["backups rightly refused"] += 1
            elif UNAVAILABLE.search(output) and any(start < at and began < end for start, end in outages):
                self.counts["backups that an outage failed"] += 1
            else:
                self.fail("H5 backup-failed", "", at, output)

    def others(self):
        for at, backup, position, end in self.rows["drill-offset"]:
            self.counts["drills"] += 1
            low = max((offset for when, _, kind, offset in self.rows["beat"] if kind == "commit" and when < self.backups[backup][0]), default=-1)
            if position > end or position < low:
                self.fail("H3 backup-offset", "", at, low, position, end)
        for at, _, tried in self.rows["drill-tried"]:
            if taken := [what for what, done in tried.items() if done]:
                self.fail("H6 drill-writable", "", at, taken)
        for at, what, passed in self.rows["verify"]:
            if passed != (what == "whole"):
                self.fail("H4 revoked-readable" if what == "revoked" else "H5 verify-wrong", "", at, what)
        for at, rule, files in self.rows["found"]:
            if files:
                self.fail(rule, "", at, files[:3])
        for at, _, found in self.rows["scan"]:
            if found:
                self.fail("G8 plaintext-left", "", at, len(found), [self.events.get(n) for _, n in found[:2]])
        for op in self.ops["revoke"] + self.ops["user/remove"]:
            self.counts["forbidden changes tried"] += 1
            if op["forbidden"] and op.done:
                self.fail("J5 forbidden-change", "", op.ended, op.path)
        for at, path, seen in self.rows["officer"]:
            self.counts["looks with the erase grant"] += 1
            if more := [word for word in seen if not OFFICERS.match(word)]:
                self.fail("J8 officer-sees-more", "", at, path, more)
        self.counts["requests with a flaw"] = sum(bool(flaw) for _, _, flaw in self.rows["put"])
        for kind, rule in {"stuck": "N2 stuck", "died": "N4 died", "wrong-answer": "K2 wrong-answer", "restore-failed": "H1 restore-failed"}.items():
            for at, *what in self.rows[kind]:
                self.fail(rule, "", at, str(what)[:400])


def main(folder):
    c = Checker(load(folder))
    c.counts.update({"events sent": len(c.events), "events acknowledged": len(c.acked), "admin requests": len(c.rows["op"])})
    c.counts.update(f"fault {name}" for _, name, _ in c.rows["fault"])
    c.counts.update(f"append answered {error}" for _, _, error, _ in c.rows["put-end"])
    c.counts.update(f"logged: {message[:80]}" for _, _, message in c.rows["logged"])
    c.counts.update({path: sum(op.done for op in c.ops[path]) for path in ("quarantine/assign", "policy/apply", "erase", "hold/release")})
    print("; ".join(f"{name}: {count}" for name, count in sorted(c.counts.items()) if count))
    for (rule, case), cases in sorted(c.broken.items()):
        print(f"BROKEN {rule}{f' [{case}]' if case else ''}: {len(cases)} ({KNOWN.get((rule, case), 'NOT A KNOWN BUG')})", *cases[:3], sep="\n    ")
    print("FAILED" if c.broken else "No rule was broken.")
    return int(bool(c.broken))


if __name__ == "__main__":
    sys.exit(main(sys.argv[1]))
