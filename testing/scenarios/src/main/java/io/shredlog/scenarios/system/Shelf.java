package io.shredlog.scenarios.system;

import io.shredlog.backup.objectstore.ObjectStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** A destination of backups, in memory. */
record Shelf(Map<String, byte[]> objects) implements ObjectStore {
  @Override
  public String location() {
    return "shelf";
  }

  @Override
  public void put(String name, byte[] content) {
    objects.put(name, content);
  }

  @Override
  public Optional<byte[]> get(String name) {
    return Optional.ofNullable(objects.get(name));
  }

  @Override
  public List<String> list(String folder) {
    String prefix = folder + "/";
    return objects.keySet().stream()
        .filter(name -> name.startsWith(prefix))
        .map(name -> name.substring(prefix.length()))
        .toList();
  }
}
