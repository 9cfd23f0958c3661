package io.shredlog.policytools.suggest;

/** Why a draft's author has to decide something. Each is a sentence that the paths then follow. */
enum Doubt {
  GUESSED_PERSON("Nothing shows that this is the id by which a person will be erased"),
  SECOND_ID("This may be a second id for the same person, and erasing by it would reach nothing"),
  TWO_FORMS("People are named by email address here, and by another id in other events"),
  TWO_SERIES(
      "The same ids have other names or addresses in another field. If these are other people, give them a `kind`"),
  OWN_SERIES(
      "These have some of the same numbers, and erasing one would erase the other. If they are separate series, give one a `kind`"),
  CROWD(
      "An id seems to stand for many people. Read it at the partition and offset given, and list it in `not_ids`"),
  STAYS_WITH_A_PERSON(
      "This is listed as clear, but each person keeps their own value of it, as they would a date of birth or an account's number"),
  FRAMED_KEY(
      "Some of these read as a schema's. If they are, list `schema` under `type` and give `as: schema`, and otherwise give another `as`"),
  UNREADABLE("We can't see inside this, so it may hold anyone's data"),
  NO_ID("This may be personal, and no id says whose it is"),
  NOT_THEIRS("This does not vary with the id that it is listed under, so it may be another's"),
  THIRD_PARTY("The name of this suggests someone other than the person it is listed under"),
  GUESSED_OWNER("Nothing shows whose this is, so it is listed under the nearest person"),
  NO_OWNER("Nothing shows which person's this is, so it is not listed"),
  GUESSED_CODE("This is listed as clear by its name alone, and may describe a person"),
  GUESSED_CLEAR("This is listed as clear only because its events name nobody"),
  KEEPS_DAMAGE(
      "`quarantine-history` keeps a damaged event only until the first of its people is erased, and the others' values go with it. Under `refuse` it holds the migration up instead"),
  KEEPS_THE_NAMELESS(
      "`quarantine-history` keeps values that no id owns, and erasures wait until they are assigned or destroyed. Under `refuse` they hold the migration up instead");

  final String text;

  Doubt(String text) {
    this.text = text;
  }
}
