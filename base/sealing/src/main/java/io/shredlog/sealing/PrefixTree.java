package io.shredlog.sealing;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.ObjIntConsumer;

/** A sorted set of strings that keeps each shared prefix once. */
final class PrefixTree {
  private static final NavigableMap<Character, Node> NONE = Collections.emptyNavigableMap();

  private static final class Node {
    /** What it adds to its parent's text. Only the root's is empty. */
    String edge;

    boolean isMember;
    NavigableMap<Character, Node> children = NONE;

    Node(String edge) {
      this.edge = edge;
    }

    Node adopt(Node child) {
      if (children.isEmpty()) {
        children = new TreeMap<>();
      }
      children.put(child.edge.charAt(0), child);
      return child;
    }

    /** How much of its edge the text has from there on. */
    int shared(String text, int from) {
      int most = Math.min(edge.length(), text.length() - from);
      int same = 0;
      while (same < most && edge.charAt(same) == text.charAt(from + same)) {
        same++;
      }
      return same;
    }
  }

  private final Node root = new Node("");

  /** Returns whether it is new. */
  boolean add(String text) {
    Node node = root;
    for (int at = 0; at < text.length(); at += node.edge.length()) {
      Node child = node.children.get(text.charAt(at));
      if (child == null) {
        child = node.adopt(new Node(text.substring(at)));
      }
      int same = child.shared(text, at);
      if (same < child.edge.length()) {
        Node fork = node.adopt(new Node(child.edge.substring(0, same)));
        child.edge = child.edge.substring(same);
        fork.adopt(child);
        child = fork;
      }
      node = child;
    }
    boolean isNew = !node.isMember;
    node.isMember = true;
    return isNew;
  }

  boolean contains(String text) {
    return has(text, true);
  }

  boolean hasPrefix(String text) {
    return has(text, false);
  }

  private boolean has(String text, boolean whole) {
    Node node = root;
    int at = 0;
    while (at < text.length()) {
      node = node.children.get(text.charAt(at));
      if (node == null
          || !text.regionMatches(
              at, node.edge, 0, Math.min(node.edge.length(), text.length() - at))) {
        return false;
      }
      at += node.edge.length();
    }
    return whole ? at == text.length() && node.isMember : node.isMember || !node.children.isEmpty();
  }

  /** Lends each string in order, with how many of its chars the one before it shares. */
  void forEach(ObjIntConsumer<StringBuilder> visitor) {
    record Due(Node node, int start) {}
    var text = new StringBuilder();
    var due = new ArrayDeque<Due>();
    due.push(new Due(root, 0));
    int shared = 0;
    while (!due.isEmpty()) {
      Due next = due.pop();
      shared = Math.min(shared, next.start);
      text.setLength(next.start);
      text.append(next.node.edge);
      if (next.node.isMember) {
        visitor.accept(text, shared);
        shared = text.length();
      }
      for (Node child : next.node.children.descendingMap().values()) {
        due.push(new Due(child, text.length()));
      }
    }
  }
}
