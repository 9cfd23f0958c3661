package io.shredlog.kafka.groups;

import static io.shredlog.kafka.groups.GroupPlaces.Lack.ADDED;
import static io.shredlog.kafka.groups.GroupPlaces.Lack.BEGUN;
import static io.shredlog.kafka.groups.GroupPlaces.Lack.LOST;
import static io.shredlog.kafka.groups.GroupPlaces.Lack.NEW;
import static io.shredlog.kafka.groups.GroupPlaces.Lack.NONE;
import static io.shredlog.kafka.groups.GroupPlaces.Lack.RESET;
import static io.shredlog.kafka.groups.GroupPlaces.Lack.REWOUND;
import static org.assertj.core.api.Assertions.assertThat;

import io.shredlog.cluster.readers.GroupOrigin;
import io.shredlog.kafka.groups.GroupPlaces.Lack;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponsePartitions;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

class GroupPlacesTest {
  private static final GroupOrigin ORDINARY = new GroupOrigin("g", 2, List.of(), true);

  @Test
  void aRowThatNamesNoPartitionsIsLostOnlyIfItHasNothingAtAll() {
    assertThat(lacks(null, Set.of(), -1, -1, -1)).containsOnly(NEW);
    assertThat(lacks(ORDINARY, Set.of(), -1, -1, -1)).containsOnly(LOST);
    assertThat(lacks(ORDINARY, Set.of(), 7, -1, -1)).containsExactly(NONE, NEW, ADDED);
  }

  @Test
  void oneThatCommittedNoOffsetOnPurposeHasLostNothing() {
    assertThat(lacks(ORDINARY, Set.of(0), -1, -1)).containsExactly(RESET, NEW);
    assertThat(lacks(ORDINARY, Set.of(0), -2, -1)).containsExactly(REWOUND, NEW);
  }

  @Test
  void firstPositionsStandPartitionByPartition() {
    var begun = new GroupOrigin("g", 3, List.of(5L, 6L, GroupOrigin.LOST), false);

    assertThat(lacks(begun, Set.of(), 9, -1, -1, -1)).containsExactly(NONE, BEGUN, LOST, ADDED);
  }

  @Test
  void oneThatBeganAtUnknownEndsIsNewToNoPartition() {
    var converted = new GroupOrigin("g", 3, List.of(GroupOrigin.LOST), false);

    assertThat(lacks(converted, Set.of(), 9, -1, -1, -1)).containsExactly(NONE, LOST, LOST, ADDED);
  }

  @Test
  void aPartitionThatHadACommitIsLostThoughOthersAreLeft() {
    GroupOrigin twice = ORDINARY.alsoPlacedIn(List.of(0, 2));

    assertThat(lacks(twice, Set.of(), 7, -1, -1, -1)).containsExactly(NONE, NEW, LOST, ADDED);
    assertThat(lacks(twice, Set.of(2), 7, -1, -1)).containsExactly(NONE, NEW, RESET);
  }

  @Test
  void aGroupThatHasOnlyHadCopiesIsDatedButHasLostNothing() {
    var copied = new GroupOrigin("g", 1, List.of(), false);
    var nothing =
        Collections.nCopies(2, new OffsetFetchResponsePartitions().setCommittedOffset(-1));

    assertThat(new GroupPlaces(copied, nothing, Set.of(), true).partitionsThatAre(NEW))
        .containsExactly(0);
    assertThat(new GroupPlaces(copied, nothing, Set.of(), true).partitionsThatAre(ADDED))
        .containsExactly(1);
    assertThat(lacks(copied, Set.of(), -1, -1)).as("once promoted").containsOnly(LOST);
  }

  private static List<Lack> lacks(
      @Nullable GroupOrigin origin, Set<Integer> reset, long... offsets) {
    var stored =
        LongStream.of(offsets)
            .mapToObj(offset -> new OffsetFetchResponsePartitions().setCommittedOffset(offset))
            .toList();
    return IntStream.range(0, offsets.length)
        .mapToObj(new GroupPlaces(origin, stored, reset, false)::lackIn)
        .toList();
  }
}
