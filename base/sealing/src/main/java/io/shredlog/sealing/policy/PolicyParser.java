package io.shredlog.sealing.policy;

import static io.shredlog.sealing.policy.CompiledPolicy.NO_VALUE;
import static io.shredlog.sealing.policy.CompiledPolicy.UNKNOWN_TYPE;

import io.shredlog.sealing.ids.CaseFolding;
import io.shredlog.sealing.ids.Lifetime;
import io.shredlog.sealing.ids.Purpose;
import io.shredlog.sealing.json.NameTable;
import io.shredlog.sealing.policy.Claim.Use;
import io.shredlog.sealing.policy.CompiledPolicy.Late;
import io.shredlog.sealing.policy.CompiledPolicy.Unattributed;
import io.shredlog.sealing.policy.FieldPath.Area;
import io.shredlog.sealing.policy.FieldPath.Step;
import io.shredlog.sealing.schema.Counting;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Reads a policy's YAML, and refuses one that is wrong or that contradicts itself. */
public final class PolicyParser {
  static final String FILE = "policy";

  private static final int MOST_STEPS = 64;
  private static final int MOST_STRINGS_ENTERED = 4;

  private final Set<FieldPath> headersNamed = new LinkedHashSet<>();
  private final Map<FieldPath, Integer> typeLines = new LinkedHashMap<>();
  private final List<Integer> keysUnsaid = new ArrayList<>();
  private final SortedMap<String, List<LinkRule>> links = new TreeMap<>();
  private boolean saysKeysAreFramed;
  private int version;

  private PolicyParser() {}

  /** Throws an invalid refusal that names the line. */
  public static CompiledPolicy parse(String text) {
    return new PolicyParser().policy(Yaml.parse(FILE, text));
  }

  /** A valid policy's text, with {@code version: 2} added if it has no version. */
  public static String withVersion(String text) {
    Yaml root = Yaml.parse(FILE, text);
    return root.entries().containsKey("version") ? text : root.withEntry("version", "2");
  }

  private CompiledPolicy policy(Yaml root) {
    Map<String, Yaml> fields =
        root.fields(
            "version",
            "unsure",
            "type",
            "entities",
            "not_ids",
            "ids",
            "known_ids",
            "late_writes",
            "unattributed",
            "message_indexes");
    Yaml stated = fields.get("version");
    version = stated == null ? 1 : Integer.parseInt(stated.oneOf("1", "2"));
    Yaml type = fields.get("type");
    if (type != null) {
      readTypePaths(type);
    }
    Yaml listed = required(root, fields, "entities");
    var entities = new LinkedHashMap<String, Entity>();
    listed.entries().forEach((name, entity) -> entities.put(name, entity(name, entity)));
    Entity noValue = entities.remove(NO_VALUE);
    List<Entity> declared = List.copyOf(entities.values());
    if (declared.isEmpty()) {
      throw listed.error("There are no entities. List each entity type under 'entities'.");
    }
    if (type == null && declared.size() > 1) {
      throw root.error(
          "With several entities, 'type' must say where the type is, as in type: $.type.");
    }
    boolean ignoresCase = is(fields.get("ids"), "ignore-case", "match-case");
    return new CompiledPolicy(
        version,
        List.copyOf(typeLines.keySet()),
        declared,
        new NameTable<>(entities),
        noValue == null ? commonTo(declared, NO_VALUE) : noValue,
        noValue != null,
        commonTo(declared, UNKNOWN_TYPE),
        notIds(fields.get("not_ids"), ignoresCase),
        ignoresCase,
        is(fields.get("known_ids"), "true", "false"),
        lateWrites(fields.get("late_writes")),
        unattributed(fields.get("unattributed")),
        counting(fields.get("message_indexes")),
        List.copyOf(keysUnsaid),
        saysKeysAreFramed,
        Collections.unmodifiableSortedMap(links),
        fields.containsKey("unsure")
            ? items(fields.get("unsure")).stream().map(Yaml::flowText).toList()
            : null);
  }

  private static Unattributed unattributed(@Nullable Yaml setting) {
    return setting == null
        ? Unattributed.REFUSE
        : constant(Unattributed.class, setting.oneOf("refuse", "quarantine", "quarantine-history"));
  }

  private static Late lateWrites(@Nullable Yaml setting) {
    return setting == null ? Late.UNSAID : constant(Late.class, setting.oneOf("drop", "refuse"));
  }

  private static Counting counting(@Nullable Yaml setting) {
    return setting == null
        ? Counting.UNSAID
        : constant(Counting.class, setting.oneOf("count-maps", "skip-maps"));
  }

  private static <E extends Enum<E>> E constant(Class<E> type, String word) {
    return Enum.valueOf(type, word.toUpperCase(Locale.ROOT).replace('-', '_'));
  }

  private void readTypePaths(Yaml type) {
    for (Yaml place : type.items()) {
      boolean isSchema = place.text().equals(FieldPath.SCHEMA.toString());
      FieldPath path = isSchema ? FieldPath.SCHEMA : path(place);
      if (!isSchema && !path.isOnePlace()) {
        throw place.error(FieldPath.TYPE_RULE);
      }
      typeLines.putIfAbsent(path, place.line());
    }
    if (typeLines.isEmpty()) {
      throw type.error(FieldPath.TYPE_RULE);
    }
  }

  private Entity entity(String name, Yaml entity) {
    if (name.isEmpty() || name.equals(UNKNOWN_TYPE)) {
      throw entity.error("An entity cannot be called '" + name + "'.");
    }
    Map<String, Yaml> fields = entity.fields("clear", "people", "anonymous");
    var claims = new ArrayList<Claim>();
    var roles = new ArrayList<PersonRule>();
    items(fields.get("clear")).forEach(path -> claims.add(Claim.clear(path(path), path.line())));
    items(fields.get("people")).forEach(person -> roles.add(role(person, roles.size(), claims)));
    checkValueIsReadOneWay(claims);
    claimTypePlaces(name, claims);
    checkOneRuleEach(claims);
    claims.stream()
        .map(Claim::path)
        .filter(path -> path.area() == Area.HEADER)
        .forEach(headersNamed::add);
    Entity compiled =
        EntityCompiler.compile(version, name, roles, claims, anonymousFor(fields.get("anonymous")));
    readLinks(compiled, items(fields.get("people")));
    return compiled;
  }

  private void readLinks(Entity entity, List<Yaml> people) {
    var declared = new ArrayList<LinkRule>();
    for (int role = 0; role < people.size(); role++) {
      for (Yaml entry : items(people.get(role).entries().get("also_known_as"))) {
        Map<String, Yaml> fields = entry.fields("id", "kind", "within");
        var link =
            new LinkRule(
                entity.roles().get(role),
                idPrefix(fields.get("kind")),
                path(required(entry, fields, "id")),
                within(fields.get("within")));
        String flaw = link.flawIn(entity);
        if (flaw != null) {
          throw entry.error(flaw);
        }
        declared.add(link);
      }
    }
    if (!declared.isEmpty()) {
      links.put(entity.name(), List.copyOf(declared));
    }
  }

  private static @Nullable Lifetime within(@Nullable Yaml setting) {
    if (setting == null) {
      return LinkRule.USUALLY_WITHIN;
    }
    return setting.text().equals("forever")
        ? null
        : Lifetime.parse(setting.text())
            .orElseThrow(
                () -> setting.error("Write 'within' as forever, or as " + Lifetime.FORMS + "."));
  }

  private static String idPrefix(@Nullable Yaml kind) {
    if (kind != null && !kind.text().matches("[a-z][a-z0-9_-]*")) {
      throw kind.error("A kind is a word in lower case, such as courier.");
    }
    return kind == null ? "" : kind.text() + ":";
  }

  private static @Nullable Lifetime anonymousFor(@Nullable Yaml setting) {
    if (setting == null) {
      return null;
    }
    Yaml expire = required(setting, setting.fields("expire"), "expire");
    return Lifetime.parse(expire.text())
        .filter(time -> time.inSeconds() > 0)
        .orElseThrow(() -> expire.error("Write 'expire' as " + Lifetime.FORMS + "."));
  }

  /** Masked events must still show their type. Of several places, only the one used is clear. */
  private void claimTypePlaces(String entity, List<Claim> claims) {
    boolean certain = typeLines.size() == 1 && !entity.equals(CompiledPolicy.ANY_TYPE);
    typeLines.forEach(
        (path, line) -> {
          if (path.area() != Area.HEADER && path.area() != Area.SCHEMA) {
            claims.add(new Claim(path, certain ? Use.CLEAR : Use.TYPE, 0, 0, line));
          }
        });
  }

  private PersonRule role(Yaml person, int number, List<Claim> claims) {
    Map<String, Yaml> fields =
        person.fields("id", "kind", "purpose", "as", "drop_last", "owns", "also_known_as");
    String idPrefix = idPrefix(fields.get("kind"));
    List<Yaml> ids = required(person, fields, "id").items();
    if (ids.isEmpty()) {
      throw person.error("'id' is empty. Say where this person's id is.");
    }
    List<FieldPath> paths = ids.stream().map(PolicyParser::path).toList();
    PersonRule.Binary as = as(person, fields.get("as"), paths);
    var role =
        new PersonRule(
            idPrefix,
            paths,
            as,
            dropLast(fields.get("drop_last"), paths, as),
            purpose(fields.get("purpose")));
    for (int rank = 0; rank < ids.size(); rank++) {
      FieldPath id = role.ids().get(rank);
      if (id.area() == Area.VALUE || id.deep() || (id.area() == Area.HEADER && id.hasWildcard())) {
        throw ids.get(rank).error("An id is at a path, in the key, or in one named header.");
      }
      if (id.wildcardDepths().length != role.wildcards()) {
        throw ids.get(rank).error("Each of a person's ids needs the same number of *.");
      }
      claims.add(new Claim(id, Use.ID, number, rank, ids.get(rank).line()));
    }
    for (Yaml owned : items(fields.get("owns"))) {
      FieldPath path = path(owned);
      if (path.wildcardDepths().length < role.wildcards()) {
        throw owned.error(
            "%s has fewer * than the id %s, so it could be any of several people's."
                .formatted(path, role.ids().getFirst()));
      }
      claims.add(new Claim(path, Use.OWNS, number, 0, owned.line()));
    }
    return role;
  }

  private static @Nullable Purpose purpose(@Nullable Yaml setting) {
    if (setting != null && !Purpose.isName(setting.text())) {
      throw setting.error(Purpose.RULE);
    }
    return setting == null ? null : new Purpose(setting.text());
  }

  private PersonRule.@Nullable Binary as(Yaml person, @Nullable Yaml setting, List<FieldPath> ids) {
    boolean mayDecodeKey =
        typeLines.containsKey(FieldPath.SCHEMA)
            && ids.stream().anyMatch(id -> id.area() == Area.KEY);
    if (setting == null) {
      if (mayDecodeKey) {
        keysUnsaid.add(person.line());
      }
      return null;
    }
    String form = setting.oneOf("int32", "int64", "uuid", "bytes", "schema");
    if (form.equals("schema")) {
      if (!mayDecodeKey) {
        throw setting.error(
            "'as: schema' decodes a record key, so the id must be key, and 'type' must list schema.");
      }
      saysKeysAreFramed = true;
      return null;
    }
    if (!typeLines.containsKey(FieldPath.SCHEMA)
        && ids.stream().noneMatch(id -> id.area() == Area.KEY || id.area() == Area.HEADER)) {
      throw setting.error("'as' reads a binary id, so the id must be key or header:NAME.");
    }
    return constant(PersonRule.Binary.class, form);
  }

  private static int dropLast(
      @Nullable Yaml setting, List<FieldPath> ids, PersonRule.@Nullable Binary as) {
    if (setting == null) {
      return 0;
    }
    if (!setting.text().matches("[1-9][0-9]{0,2}")) {
      throw setting.error("'drop_last' is a number of bytes, from 1 to 999.");
    }
    if (as == null || ids.stream().anyMatch(id -> id.area() != Area.KEY)) {
      throw setting.error(
          "'drop_last' shortens a binary record key, so the id must be key, and 'as' must be bytes, int32, int64 or uuid.");
    }
    return Integer.parseInt(setting.text());
  }

  private static void checkValueIsReadOneWay(List<Claim> claims) {
    if (claims.stream().anyMatch(claim -> claim.path().area() == Area.VALUE)) {
      for (Claim claim : claims) {
        if (claim.path().area() == Area.JSON) {
          throw claim.error(
              "An entity that lists 'value' is not read as JSON, so it cannot use %s. Write $ for a JSON value."
                  .formatted(claim.path()));
        }
      }
    }
  }

  private static void checkOneRuleEach(List<Claim> claims) {
    var first = new HashMap<FieldPath, Claim>();
    for (Claim claim : claims) {
      boolean rules = claim.use() != Use.ID && claim.use() != Use.TYPE;
      Claim earlier = rules ? first.putIfAbsent(claim.path().shallow(), claim) : null;
      if (earlier != null && (earlier.use() != claim.use() || earlier.role() != claim.role())) {
        throw claim.error(
            "%s already has another rule, on line %d. A path is clear, or one person's."
                .formatted(claim.path(), earlier.line()));
      }
    }
  }

  /** Rules for an event that could be any entity: clear only what they all leave clear. */
  private Entity commonTo(List<Entity> entities, String name) {
    var claims = new ArrayList<Claim>();
    claims.add(new Claim(FieldPath.parse("value"), Use.UNDECLARED, 0, 0, 0));
    if (entities.stream().allMatch(entity -> isAllClear(entity.key()))) {
      claims.add(Claim.clear(FieldPath.parse("key"), 0));
    }
    for (FieldPath header : headersNamed) {
      String named = header.steps().getFirst().name();
      boolean clear =
          entities.stream()
              .map(
                  entity ->
                      named == null ? entity.headers().other() : entity.headers().place(named))
              .allMatch(place -> place.value().isClear());
      if (clear || named != null) {
        claims.add(new Claim(header, clear ? Use.CLEAR : Use.UNDECLARED, 0, 0, 0));
      }
    }
    return EntityCompiler.compile(version, name, List.of(), claims, null);
  }

  private static boolean isAllClear(Place place) {
    Place.Children children = place.children();
    return place.value().isClear()
        && !place.scalarsOnly()
        && (place.inside() == null || isAllClear(place.inside()))
        && (children == null
            || (children.other().name().isClear()
                && isAllClear(children.other())
                && children.named().names().stream()
                    .allMatch(name -> isAllClear(children.place(name)))));
  }

  private static NameTable<Boolean> notIds(@Nullable Yaml listed, boolean ignoresCase) {
    var texts = new LinkedHashMap<String, Boolean>();
    items(listed)
        .forEach(id -> texts.put(ignoresCase ? CaseFolding.fold(id.text()) : id.text(), true));
    return new NameTable<>(texts);
  }

  private static FieldPath path(Yaml text) {
    FieldPath path;
    try {
      path = FieldPath.parse(text.text());
    } catch (IllegalArgumentException e) {
      throw text.error(String.valueOf(e.getMessage()));
    }
    if (path.steps().size() > MOST_STEPS) {
      throw text.error("A path may have " + MOST_STEPS + " steps at most.");
    }
    if (Collections.frequency(path.steps(), Step.INSIDE) > MOST_STRINGS_ENTERED) {
      throw text.error("A path may have {} " + MOST_STRINGS_ENTERED + " times at most.");
    }
    if (text.text().startsWith("header:" + CompiledPolicy.RESERVED_PREFIX)) {
      throw text.error(
          "A producer's shredlog-* header is renamed. Write header:copied-shredlog-NAME.");
    }
    return path;
  }

  private static boolean is(@Nullable Yaml setting, String on, String off) {
    return setting != null && setting.oneOf(off, on).equals(on);
  }

  private static List<Yaml> items(@Nullable Yaml list) {
    return list == null ? List.of() : list.items();
  }

  private static Yaml required(Yaml parent, Map<String, Yaml> fields, String key) {
    Yaml value = fields.get(key);
    if (value == null) {
      throw parent.error("'" + key + "' is missing.");
    }
    return value;
  }
}
