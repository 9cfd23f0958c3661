package io.shredlog.cli.links;

import static io.shredlog.cli.links.LinkedLog.LONG_AGO;
import static io.shredlog.cli.links.LinkedLog.TODAY;
import static io.shredlog.cli.links.PeopleFolder.Doubts.REFUSE;
import static io.shredlog.cli.links.PeopleFolder.Doubts.SKIP;
import static io.shredlog.cli.links.PeopleFolder.Doubts.TAKE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A folder acts on no id that it has not searched, and takes no missing row for consent. */
class PeopleFolderTest {
  private final LinkedLog log = new LinkedLog();
  private final Desk desk = new Desk(log);

  @Test
  void aRequestByAddressReachesTheAccountsDevice() throws IOException {
    log.link("17", "ada@x").link("17", "phone");

    assertThat(desk.find("ada@x").rows())
        .containsExactly("ada@x yes", "17 ? chain", "phone ? chain");
    assertThat(desk.acceptAll().select(REFUSE).ids()).containsExactly("ada@x", "17", "phone");
  }

  @Test
  void anotherFormsLinksAreFollowed() throws IOException {
    log.link("042", "imke@x");

    assertThat(desk.find("42").rows())
        .containsExactly("42 yes", "042 ? chain form", "imke@x ? chain");
  }

  @Test
  void aSweepSparesHerUnderEachListedId() throws IOException {
    log.link("17", "ada@x").link("17", "phone").write("phone", TODAY, null);

    assertThat(desk.sweep("17", "ada@x", "ben@x").select(REFUSE).ids()).containsExactly("ben@x");
  }

  @Test
  void aDeviceThatSheSharesWithTheDormantCantBeGivenToThem() throws IOException {
    log.link("17", "tablet").link("18", "tablet").write("17", TODAY, null);

    assertThat(desk.sweep("17", "18").rows()).containsExactly("18 yes", "tablet ? shared:1 active");
    assertThatThrownBy(() -> desk.acceptAll().select(SKIP)).hasMessageContaining("is active");
    assertThat(desk.say("18", "tablet", "no").select(REFUSE).ids()).containsExactly("18");
  }

  @Test
  void norCanAnIdThatWouldEraseHersToo() throws IOException {
    log.link("17", "ada@x").link("18", "Ada@x").write("17", TODAY, null);

    assertThat(desk.sweep("17", "17.0", "18", "19").select(REFUSE).ids()).containsExactly("19");
  }

  @Test
  void aTimestampInSecondsIsNoDate() throws IOException {
    log.write("17", TODAY / 1000, null).write("18", LONG_AGO, null);

    assertThat(desk.sweep("17", "18").select(REFUSE).ids()).containsExactly("18");
    assertThat(desk.files.get(PeopleFolder.ACTIVE)).contains("17,17,no,,undated,undated");
  }

  @Test
  void anEventThatIsAssignedAfterTheSearchCounts() throws IOException {
    log.events.add(new LinkedLog.Event("17", TODAY, null, true));
    desk.sweep("17", "18");
    assertThat(desk.open().find(List.of("17", "18"), LinkedLog.SINCE).notSearched().unattributed())
        .isOne();

    log.assignAll();

    assertThat(desk.select(REFUSE).ids()).containsExactly("18");
  }

  @Test
  void aYesOnAClaimantDoesNotCoverItsNextLife() throws IOException {
    log.link("17", "ada@x");
    desk.find("ada@x").acceptAll();

    log.readmitted.put("17", 1);

    assertThatThrownBy(() -> desk.select(REFUSE)).hasMessageContaining("chain readmitted:1");
  }

  @Test
  void anyImportLeavesLinksUnchecked() throws IOException {
    log.link("17", "phone").importing.add("clicks");

    assertThat(desk.find("17").rows()).containsExactly("17 yes", "phone ? unchecked");
  }

  @Test
  void aCommonPlaceholderIsADoubt() throws IOException {
    log.link("17", "device:undefined").link("17", "00000000-0000");

    assertThat(desk.find("17").rows().stream().skip(1))
        .hasSize(2)
        .allMatch(r -> r.endsWith("? placeholder"));
  }

  @Test
  void aYesOnALateIdHasItSearchedFirst() throws IOException {
    log.link("old", "old@x");
    desk.find("17");
    log.link("17", "old");
    assertThatThrownBy(() -> desk.select(REFUSE))
        .hasMessageContaining("'old' for '17' (unchecked)");

    assertThatThrownBy(() -> desk.acceptAll().select(REFUSE)).hasMessageContaining("2 of the ids");

    assertThat(desk.rows()).containsExactly("17 yes", "old ? chain", "old@x ? chain");
  }

  @Test
  void someoneWhoKeepsMakingLinksDoesNotKeepTheSearchGoing() throws IOException {
    log.beforeAPass = () -> log.link("17", "phone" + log.events.size());

    assertThat(desk.find("17").rows()).hasSizeLessThan(6);
  }

  @Test
  void anIdWithMoreLinksThanTheFileListsIsNotErased() throws IOException {
    log.link("guest", "ada@x");
    desk.find("ada@x");
    IntStream.range(0, 60).forEach(n -> log.link("guest", "stranger" + n));
    assertThat(desk.find("ada@x").rows()).hasSize(62);
    IntStream.range(60, 500).forEach(n -> log.link("guest", "stranger" + n));

    assertThat(desk.find("ada@x").rows())
        .containsExactly("ada@x ? unchecked", "guest ? chain unchecked");
    assertThatThrownBy(() -> desk.acceptAll().select(SKIP)).hasMessageContaining("more links");
    assertThat(desk.say("ada@x", "guest", "no").select(REFUSE).ids()).containsExactly("ada@x");
  }

  @Test
  void aNoOnHerOwnRowIsNotOverruledByAnothersRow() throws IOException {
    log.link("17", "ada@x");
    desk.find("17", "ada@x").acceptAll().say("17", "17", "no");

    assertThatThrownBy(() -> desk.select(SKIP)).hasMessageContaining("left out by their own row");
    assertThat(desk.say("ada@x", "ada@x", "no").select(REFUSE).ids()).isEmpty();
  }

  @Test
  void theFolderOfTheLastReleaseIsReadAgainAndKeepsItsVerdictsAndErasedLinks() throws IOException {
    log.link("17", "ada@x").link("17", "phone");
    desk.write(
        PeopleFolder.STATE,
        """
        {"people":["ada@x"],"declared":["shop signup $.other"],"importing":[],
         "evidence":{"linking":["ada@x"],"overlong":[],"seen":{},"forms":{},"readmitted":{},
          "claimants":{"ada@x":["17"]},
          "claims":{"ada@x":{"gone":{"declared":{"shop signup $.other":{"first":0,"last":1}}}}}},
         "rounds":[{"ids":["ada@x","gone","17"],"rivals":true,
          "again":{"shop 0":{"stream":"shop","partition":0,"offset":2},
                   "shop 1":{"stream":"shop","partition":1,"offset":2}},
          "progress":{"streams":{"shop":"1"},"left":[],"read":2,"position":0,
           "gaps":{"unsearchable":[],"unattributed":0,"lost":0,"other_forms":[],"forms_unknown":false}}}]}
        """);
    desk.write(
        PeopleFile.NAME,
        "person,id,verdict,doubt\nada@x,ada@x,yes,\nada@x,gone,yes,\nada@x,17,yes,chain\n");
    desk.write(PeopleFolder.HOLDS, "{\"ids\":{\"C\":[\"ada@x\"]}}");
    assertThat(desk.open().toRelease("C", log).byRef().get("C")).containsExactly("ada@x");
    assertThat(desk.open().toHold("D", SKIP, log).byRef().get("D")).hasSize(3);

    assertThatThrownBy(() -> desk.select(REFUSE)).hasMessageContaining("'phone'");

    assertThat(desk.rows())
        .containsExactly("ada@x yes", "gone yes", "17 yes chain", "phone ? chain");
  }

  @Test
  void theListedIdsThatNoEventNamesAreTold() throws IOException {
    log.link("17", "ada@x");

    assertThat(desk.open().find(List.of("17", "ada@x", "170"), null).unseen())
        .containsExactly("170");
  }

  @Test
  void aReleaseHeedsANoAboveTheHeader() throws IOException {
    hold(desk.find("17", "18"));

    release(desk.say("17", "17", "no"));

    assertThat(log.holdsOn("17")).containsExactly("C");
    assertThat(log.holdsOn("18")).isEmpty();
  }

  @Test
  void soItDoesForHeldIdsThatHaveLostTheirRowsForWantOfRoom() throws IOException {
    log.link("guest", "ada@x");
    IntStream.range(0, 60).forEach(n -> log.link("guest", "device" + n));
    hold(desk.find("ada@x", "18"));
    assertThat(log.holdsOn("device0")).containsExactly("C");
    IntStream.range(60, 500).forEach(n -> log.link("guest", "device" + n));

    release(desk.find("ada@x", "18").say("ada@x", "ada@x", "no"));

    assertThat(log.holdsOn("device0")).containsExactly("C");
    assertThat(log.holdsOn("18")).isEmpty();
  }

  @Test
  void aLinkThatIsStampedInSecondsCoversNoEarlierOwner() {
    var earlierOwner = new Evidence.Span(LONG_AGO, LONG_AGO);
    var today = new Evidence.Span(TODAY, TODAY);

    assertThat(today.and(new Evidence.Span(TODAY / 1000, TODAY / 1000)).covers(earlierOwner))
        .isFalse();
    assertThat(today.and(earlierOwner).covers(earlierOwner)).isTrue();
  }

  @Test
  void aMissingRowReleasesNobodyEvenOnceItIsPutBack() throws IOException {
    log.readmitted.put("17", 1);
    hold(desk.find("17", "18"));

    assertThatThrownBy(() -> release(desk.say("17", "17", null))).hasMessageContaining("'17'");
    assertThatThrownBy(() -> release(desk.find("17", "18"))).hasMessageContaining("'17'");
    desk.files.remove(PeopleFile.NAME);
    assertThatThrownBy(() -> release(desk.find("17", "18"))).hasMessageContaining("'17'");

    release(desk.acceptAll());
    assertThat(log.holdsOn("17")).isEmpty();
  }

  @Test
  void aHeldPersonKeepsHerVerdictWhenASweepFindsHerActive() throws IOException {
    log.link("17", "ada@x");
    hold(desk.sweep("17", "18"));
    desk.say("17", "17", "no");
    log.write("17", TODAY, null).write("18", TODAY, null);
    assertThat(desk.select(REFUSE).ids()).isEmpty();
    assertThat(desk.rows()).containsExactly("17 no active", "18 yes active");

    release(desk);
    assertThat(log.holdsOn("ada@x")).containsExactly("C");
    assertThat(log.holdsOn("18")).isEmpty();

    release(desk.say("17", "17", "yes"));
    assertThat(log.holdsOn("ada@x")).isEmpty();
  }

  @Test
  void anIdThatTwoFoldersHoldForOneMatterIsFreeOnlyAfterBothReleases() throws IOException {
    log.link("17", "tablet").link("18", "tablet");
    var other = new Desk(log).find("18");
    desk.find("17");
    assertThatThrownBy(() -> release(desk)).hasMessageContaining("has held nobody");

    for (List<Desk> order : List.of(List.of(desk, other), List.of(other, desk))) {
      hold(desk);
      hold(other);
      hold(desk);

      release(order.getFirst());
      release(order.getFirst());
      assertThat(log.holdsOn("tablet")).hasSize(1);
      release(order.getLast());
      assertThat(log.holdsOn("tablet")).isEmpty();
    }
  }

  @Test
  void soIsOneThatTheLastReleaseHeldForBoth() throws IOException {
    log.link("17", "tablet").link("18", "tablet");
    var other = new Desk(log).find("18");
    desk.find("17").write(PeopleFolder.HOLDS, "{\"ids\":{\"C\":[\"17\",\"tablet\"]}}");
    other.write(PeopleFolder.HOLDS, "{\"ids\":{\"C\":[\"18\",\"tablet\"]}}");
    List.of("17", "18", "tablet").forEach(id -> log.holdsOn(id).add("C"));

    release(desk);
    assertThat(log.holdsOn("17")).isEmpty();
    assertThat(log.holdsOn("tablet")).containsExactly("C");
    release(other);
    assertThat(log.holdsOn("tablet")).isEmpty();
  }

  @Test
  void evenOnceThatFolderHasBeenHeldAgain() throws IOException {
    log.link("17", "tablet").link("18", "tablet");
    desk.find("17").write(PeopleFolder.HOLDS, "{\"ids\":{\"C\":[\"17\",\"tablet\"]}}");
    log.link("17", "phone").link("18", "phone");
    List.of("17", "18", "tablet", "phone").forEach(id -> log.holdsOn(id).add("C"));
    hold(desk.find("17"));

    release(desk);

    assertThat(log.holdsOn("17")).isEmpty();
    assertThat(log.holdsOn("tablet")).containsExactly("C");
    assertThat(log.holdsOn("phone")).containsExactly("C");
  }

  private void hold(Desk from) throws IOException {
    from.open()
        .toHold("C", TAKE, log)
        .byRef()
        .forEach((ref, ids) -> ids.forEach(id -> log.holdsOn(id).add(ref)));
  }

  private void release(Desk from) throws IOException {
    PeopleFolder.Release release = from.open().toRelease("C", log);
    release.byRef().forEach((ref, ids) -> ids.forEach(id -> log.holdsOn(id).remove(ref)));
    from.open().released(release);
  }
}
