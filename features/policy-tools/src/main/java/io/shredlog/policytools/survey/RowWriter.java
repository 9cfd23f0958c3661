package io.shredlog.policytools.survey;

import io.shredlog.sealing.ids.PersonHasher;
import io.shredlog.sealing.ids.PersonId;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.OptionalLong;
import org.jspecify.annotations.Nullable;

/** Gathers one event's values, and hashes them all only if the sample has a use for the event. */
final class RowWriter {
  private static final int MOST_CELLS = 1500;
  private static final int MOST_TICKETS = 32;
  private static final int LONGEST_ID = 64;
  private static final int WATCHED_IDS = 1 << 15;
  private static final int CHANGES_OF_A_CROWD = 4;
  private static final int MOST_CROWDED_ROWS = 96;

  private final PersonHasher hasher;
  private final int[] places = new int[MOST_CELLS];
  private final int[] elements = new int[MOST_CELLS];
  private final String[] texts = new String[MOST_CELLS];
  private final int[] tickets = new int[MOST_TICKETS];
  private final int[] idPlaces = new int[MOST_TICKETS];
  private int cells;
  private int ids;
  private int email;

  // For ids seen lately: the id, the email address last beside it, and how often that has changed.
  private final int[] watched = new int[WATCHED_IDS];
  private final int[] lastEmail = new int[WATCHED_IDS];
  private final int[] changes = new int[WATCHED_IDS];
  private int crowdedRows;

  RowWriter(PersonHasher hasher) {
    this.hasher = hasher;
  }

  void begin() {
    cells = 0;
    ids = 1;
    email = 0;
  }

  void add(int place, int element, String text, boolean mayBeId, boolean isEmail) {
    if (cells == MOST_CELLS) {
      return;
    }
    places[cells] = place;
    elements[cells] = element;
    texts[cells++] = text;
    if (isEmail && email == 0) {
      email = text.hashCode();
    }
    if ((mayBeId || isEmail) && ids < MOST_TICKETS) {
      idPlaces[ids] = place;
      tickets[ids++] = hash(text);
    }
  }

  /** The event's row, unless all its tickets are above the limit. */
  @Nullable Row finish(int partition, long offset, OptionalLong timestamp, int limit) {
    tickets[0] = Long.hashCode((offset * 4099 + partition + 1) * 0x9E3779B97F4A7C15L) * 0x85EBCA6B;
    int lowest = tickets[0];
    for (int id = 1; id < ids; id++) {
      if (email != 0 && crowdedRows < MOST_CROWDED_ROWS && hasNewEmailAgain(id)) {
        crowdedRows++;
        tickets[id] = Integer.MIN_VALUE + (tickets[id] >>> 20);
      }
      lowest = Math.min(lowest, tickets[id]);
    }
    if (lowest > limit) {
      return null;
    }
    ByteBuffer row =
        ByteBuffer.allocate((cells + (timestamp.isPresent() ? 1 : 0)) * Row.CELL_BYTES);
    for (int cell = 0; cell < cells; cell++) {
      row.putInt(places[cell]).putInt(elements[cell]).putInt(hash(texts[cell]));
    }
    timestamp.ifPresent(time -> row.putInt(Row.TIME).putLong(time));
    return new Row(partition, offset, Arrays.copyOf(tickets, ids), row.array());
  }

  /** An id that stands for many people may be too rare to be sampled by chance. */
  private boolean hasNewEmailAgain(int id) {
    int who = tickets[id] + idPlaces[id];
    int slot = who & (WATCHED_IDS - 1);
    if (watched[slot] != who) {
      // One that has begun to change outlasts a few newcomers.
      if (changes[slot] > 0) {
        changes[slot]--;
      } else {
        watched[slot] = who;
        lastEmail[slot] = email;
      }
      return false;
    }
    if (lastEmail[slot] == email) {
      return false;
    }
    lastEmail[slot] = email;
    changes[slot]++;
    return changes[slot] >= CHANGES_OF_A_CROWD && changes[slot] < CHANGES_OF_A_CROWD + 12;
  }

  /** The prefix keeps these hashes apart from key ids. */
  int hash(String text) {
    String brief = text.length() > LONGEST_ID ? "\0" + text.hashCode() : text;
    return (int) hasher.hash(new PersonId("\0survey:" + brief)).lo();
  }
}
