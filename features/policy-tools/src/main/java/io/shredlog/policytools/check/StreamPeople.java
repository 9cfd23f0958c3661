package io.shredlog.policytools.check;

import java.util.List;

/** Whom a stream's sampled events name under its policy, for another stream's check to compare. */
public final class StreamPeople {
  final List<Role> roles;

  StreamPeople(List<Role> roles) {
    this.roles = roles;
  }
}
